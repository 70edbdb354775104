package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Unpack returns packed runs of a table as the API gives them.
func Unpack(packed, root string, table TableID) []*tampv1.Run {
	job := &tampv1.Job{}
	if err := job.UnmarshalVT(new(InputEncoder).Encode(packed, root, table)); err != nil {
		panic(err)
	}
	return job.GetInputs()
}

// An InputEncoder marshals the inputs of jobs. The zero value is ready.
type InputEncoder struct {
	runs table.RunEncoder
	job  []byte
}

// Encode returns packed runs as a marshalled tampv1.Job that has only inputs. The bytes are reused.
func (e *InputEncoder) Encode(packed, root string, tableID TableID) []byte {
	r := &e.runs
	r.Folder = table.Folder{Root: root, TableID: tableID}
	e.job = r.AppendRuns(e.job[:0], 3, packed)
	return e.job
}
