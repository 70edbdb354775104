package exec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// protocol changes only if a program that ignores unknown fields would misread a job.
const protocol = 1

type job struct {
	Protocol          int    `json:"protocol"`
	Table             string `json:"table"`
	Format            string `json:"format"`
	FormatOptions     string `json:"format_options"`
	MergeRule         string `json:"merge_rule"`
	Job               uint64 `json:"job"`
	Attempt           uint32 `json:"attempt"`
	Partition         string `json:"partition"`
	Window            int64  `json:"window"`
	MayDropTombstones bool   `json:"may_drop_tombstones"`
	TargetFileBytes   uint64 `json:"target_file_bytes"`
	Runs              []run  `json:"runs"`
	OutputDir         string `json:"output_dir"`
	Transform         string `json:"transform,omitempty"`
	// Only a program that has asked for such jobs gets these.
	FromKey    *[]byte  `json:"from_key,omitempty"`
	BeforeKey  *[]byte  `json:"before_key,omitempty"`
	CutKeys    [][]byte `json:"cut_keys,omitempty"`
	DivideInto uint32   `json:"divide_into,omitempty"`
	slice      *tampv1.Slice
}

type run struct {
	Files []input `json:"files"`
}

// Digests are decimal strings, because many JSON readers round numbers above 2^53.
type contents struct {
	Rows       uint64  `json:"rows"`
	MinKey     []byte  `json:"min_key"`
	MaxKey     []byte  `json:"max_key"`
	Digest     *uint64 `json:"digest,string,omitempty"`
	Blob       []byte  `json:"blob,omitempty"`
	Tombstones *uint64 `json:"tombstones,omitempty"`
}

type input struct {
	Path   string `json:"path"`
	Object string `json:"object"`
	Bytes  uint64 `json:"bytes"`
	Shared bool   `json:"shared,omitempty"`
	contents
	file *tampv1.File
}

type output struct {
	Name string `json:"name"`
	contents
}

type result struct {
	Files []output `json:"files"`
	Drops struct {
		Overwritten uint64 `json:"overwritten"`
		Tombstones  uint64 `json:"tombstones"`
		Folded      uint64 `json:"folded"`
		Digest      uint64 `json:"digest,string"`
	} `json:"drops"`
	Shares       []share  `json:"shares"`
	DividingKeys [][]byte `json:"dividing_keys"`
	BadInput     *struct {
		Path   string `json:"path"`
		Reason string `json:"reason"`
	} `json:"bad_input"`
}

func describe(task *worker.Task, inputs []*tampv1.Run, dir string) *job {
	j := &job{
		Protocol: protocol, Table: task.Table.GetName(), Format: task.Table.GetFormat(), FormatOptions: task.Table.GetFormatOptions(),
		MergeRule: "newest_wins", TargetFileBytes: task.Table.GetPolicy().GetTargetFileBytes(),
		Job: task.Job.GetId(), Attempt: task.Job.GetAttempt(), MayDropTombstones: task.Job.GetMayDropTombstones(),
		OutputDir: filepath.Join(dir, "out"), Transform: task.Job.GetRewrite().GetFold().GetTransform(),
	}
	j.describeSlice(task.Job)
	if task.Table.GetMergeRule() == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY {
		j.MergeRule = "append_only"
	}
	for r, source := range inputs {
		j.Partition, j.Window = source.GetPartition(), source.GetWindow()
		files := make([]input, len(source.GetFiles()))
		for f, file := range source.GetFiles() {
			files[f] = input{
				Path: localPath(dir, r, f, file.GetPath()), Object: file.GetPath(), Bytes: file.GetBytes(), file: file, Shared: j.slice.Shares(file),
				contents: contents{
					// An empty key is "", where a nil one would be null.
					Rows: file.GetRows(), MinKey: append([]byte{}, file.GetMinKey()...), MaxKey: append([]byte{}, file.GetMaxKey()...),
					Digest: file.Digest, Blob: file.GetBlob(), Tombstones: file.Tombstones,
				},
			}
		}
		j.Runs = append(j.Runs, run{files})
	}
	return j
}

// parseResult checks what only the worker can. The coordinator checks that rows and keys add up.
func parseResult(stdout []byte, j *job) (*result, error) {
	var r result
	decoder := json.NewDecoder(bytes.NewReader(stdout))
	decoder.DisallowUnknownFields() // A misspelt field would otherwise read as zero.
	err := decoder.Decode(&r)
	if err == nil && len(bytes.TrimSpace(stdout[decoder.InputOffset():])) > 0 {
		err = errors.New("text follows it")
	}
	if err != nil {
		return nil, fmt.Errorf("the merger must print one JSON result, and log only to standard error; it printed %.100q: %w", stdout, err)
	}
	if bad := r.BadInput; bad != nil {
		for _, run := range j.Runs {
			for _, input := range run.Files {
				if input.Path == bad.Path {
					return nil, &worker.BadInputError{Path: input.Object, Err: errors.New(bad.Reason)}
				}
			}
		}
		return nil, fmt.Errorf("the merger reported %.200q as bad, which is not the path of one of its inputs", bad.Path)
	}
	if j.DivideInto > 0 {
		return &r, r.checkDividingKeys(j)
	}
	if r.Files == nil {
		return nil, errors.New(`the merger's result has no "files"; give an empty list if no row is left`)
	}
	named := map[string]bool{}
	for _, output := range r.Files {
		switch name := output.Name; {
		case !plainName.MatchString(name) || name == "." || name == "..":
			return nil, fmt.Errorf("the merger's output %.200q must be a name in output_dir, of up to 64 letters, digits, '.', '_' and '-'", name)
		case named[name]:
			return nil, fmt.Errorf("the merger named the output %s twice", name)
		case output.Rows == 0 && output.MinKey != nil:
			return nil, fmt.Errorf(`the merger's output %s has no "rows"; leave out a file that has none`, name)
		case output.MinKey == nil || output.MaxKey == nil:
			return nil, fmt.Errorf(`the merger's output %s needs "min_key" and "max_key"`, name)
		}
		named[output.Name] = true
	}
	return &r, r.checkSlice(j)
}
