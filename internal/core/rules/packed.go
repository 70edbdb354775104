package rules

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

func (p *Packer) Take(packed []byte) (string, bool) {
	s := p.keep(packed)
	var r wire.Result
	r.Unpack(s)
	run := runstore.First(r.Runs)
	facts, files := run.Open()
	var f runstore.File
	files.Next(&f)
	name, _ := strings.CutPrefix(f.Name, laneMark)
	prefix := Folder{r.Root, r.Table}.AppendPath(make([]byte, 0, 128), runstore.Origin{Incarnation: r.Token.Incarnation, Counter: r.Token.Counter}, MarkOf(f.Name))
	return s, r.Rare == nil && r.Producer == "" && len(run.Record) == len(r.Runs) && facts == "" && !files.More() && run.Position == 0 && run.Bytes == f.Bytes &&
		f.Maker == runstore.Maker{} && f.Flags < 16 && validName(name) && f.Rows > 0 && f.Bytes > 0 && f.Tombstones <= f.Rows && f.MinKey <= f.MaxKey &&
		max(f.Rows, f.Bytes) <= maxFileCount && len(s) < 1024 && checkText("", run.Partition, maxLabelBytes) == nil &&
		r.Fingerprint == xxhash.Sum64(prefix)+3*xxhash.Sum64String(r.Runs)
}
