// Package dashboard serves the operator's web page. The page is static, and gets all that it shows
// from the public API of the node that served it.
package dashboard

import (
	"cmp"
	"embed"
	"net/http"
)

//go:embed assets
var assets embed.FS

// With Trusted Types required and no policy allowed, the browser refuses to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Serve answers with the asset named by the path value "file", or with the page if there is none.
func Serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", policy)
	// After an upgrade, no module of the old build may be mixed with the new.
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, assets, "assets/"+cmp.Or(r.PathValue("file"), "index.html"))
}
