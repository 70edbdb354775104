package collector

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/packname"
)

func TestAPackThatCannotBeDeletedStopsNoSweep(t *testing.T) {
	inWorld(t, func(w *world) {
		l := w.beginIngest("t")
		live := w.put(l.prefix + "0")
		w.commit(l, 1, live)
		w.put(l.prefix + "spare")
		pack := w.put(packname.Pack{Incarnation: l.token.Incarnation, First: l.token.Counter, Last: l.token.Counter, Files: 1, Bytes: 100}.Path("tamp"))
		w.with(func() { w.locked = pack })
		time.Sleep(2 * time.Minute)
		w.wantObjects(live, pack)
		w.with(func() { w.locked = "" })
		time.Sleep(10 * time.Minute)
		w.wantObjects(live)
	})
}
