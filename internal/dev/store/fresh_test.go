package store

import (
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/quarrystone/tamp/internal/packname"
)

func TestANewBucketTakesNoFileOfATableUntilAClusterTakesItOrAnyLeaseHasEnded(t *testing.T) {
	const limit, link = 30 * time.Second, "/b/tamp/chain/00000000000000ab/0/0000000000000001-0000000000000001-00000002"
	file, pack := "/b/tamp/9352f123/64/u1464240388098-f", "/b/"+packname.Pack{Incarnation: 7, First: 1, Last: 2}.Path("my/root")
	for name, c := range map[string]struct {
		before, refused, path string
		waits                 time.Duration
	}{
		"a file":                          {path: file, waits: limit},
		"a pack":                          {path: pack, waits: limit},
		"anything else":                   {path: "/b/imports/2024/a.parquet"},
		"after a running cluster's link":  {before: link, path: file, waits: limit},
		"after the check of an init":      {before: "/b/tamp/chain/check-20f9f5550d050894/3", path: file},
		"after a checkpoint":              {before: link + ".checkpoint", path: pack},
		"after a check that had no right": {refused: "/b/tamp/chain/check-20f9f5550d050894/3", path: file, waits: limit},
	} {
		synctest.Test(t, func(t *testing.T) {
			handle := holdFilesOfTables(t.Context(), limit, slog.New(slog.DiscardHandler), func(request *fasthttp.RequestCtx) {
				if string(request.Path()) == c.refused {
					request.SetStatusCode(http.StatusForbidden)
				}
			})
			began := time.Now()
			for _, path := range []string{c.before + c.refused, c.path} {
				var request fasthttp.RequestCtx
				request.Request.Header.SetMethod(http.MethodPut)
				request.Request.SetRequestURI(path)
				handle(&request)
			}
			if waited := time.Since(began); waited != c.waits {
				t.Errorf("%s: it waited for %v", name, waited)
			}
		})
	}
}
