package rules

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckTableName reports why a table cannot have this name.
func CheckTableName(name string) error { return checkName("the table's name", name) }

// CheckSpec reports why no table could have a spec.
func CheckSpec(spec *tampv1.TableSpec) error {
	if _, known := tampv1.MergeRule_name[int32(spec.GetMergeRule())]; !known {
		return fmt.Errorf("merge rule %d is unknown", spec.GetMergeRule())
	}
	if _, known := tampv1.Packs_name[int32(spec.GetPacks())]; !known {
		return fmt.Errorf("the state of packs %d is unknown", spec.GetPacks())
	}
	return cmp.Or(CheckTableName(spec.GetName()), checkName("the format", spec.GetFormat()),
		CheckSchemaSize(spec), checkPolicy(spec.GetPolicy()), checkIceberg(spec.GetIceberg()), CheckDownsampling(spec.GetDownsampling()),
		checkText("the restoring producer", spec.GetRestoring(), maxLabelBytes))
}

// CheckSchemaSize reports why a table could not have the two texts that declare its columns.
func CheckSchemaSize(spec interface {
	GetFormatOptions() string
	GetSchema() string
},
) error {
	return cmp.Or(checkText("the format's options", spec.GetFormatOptions(), maxOptionsBytes), checkText("the schema", spec.GetSchema(), maxSchemaBytes))
}

func checkPolicy(p *tampv1.Policy) error {
	if p.GetFanIn() == 1 {
		return errors.New("the fan-in is 1, and a merge needs at least 2 runs")
	}
	return cmp.Or(atMost("the fan-in", p.GetFanIn(), maxFanIn), atMost("the weight", p.GetWeight(), maxWeight),
		atMost("the target of runs", p.GetTargetRuns(), maxTargetRuns),
		atMost("the quiet time in ms", p.GetQuietMs(), maxDurationMs), atMost("the purge period in ms", p.GetPurgeMs(), maxDurationMs),
		checkLayout(p.GetLayout()))
}

func checkLayout(layout *tampv1.Layout) error {
	const maxLevel, leastBlockBytes, maxBlockBytes = 22, 1 << 10, 128 << 20
	if _, known := tampv1.Compression_name[int32(layout.GetCompression())]; !known {
		return fmt.Errorf("compression %d is unknown", layout.GetCompression())
	}
	if size := layout.GetBlockBytes(); size != 0 && (size < leastBlockBytes || size > maxBlockBytes) {
		return fmt.Errorf("the block size is %d bytes, and must be from 1 KiB to 128 MiB", size)
	}
	return atMost("the level of compression", layout.GetCompressionLevel(), maxLevel)
}

func removesRows(req *tampv1.AlterTableRequest) bool {
	return req.GetRetention() != nil || req.GetDrop() != nil || req.GetRemove() != nil || req.GetDownsampling() != nil || req.GetResumeDeletions()
}

// CheckCreateTable checks a request for a new table.
func CheckCreateTable(req *tampv1.CreateTableRequest) error {
	return cmp.Or(CheckSpec(req.GetSpec()), checkText("the import's name", req.GetImportName(), maxLabelBytes))
}

// CheckAlter checks an alteration of a table.
func CheckAlter(req *tampv1.AlterTableRequest) error {
	if removesRows(req) && req.GetId() == 0 {
		return errors.New("a request that removes rows needs the table's id and revision, so that a delayed retry cannot remove later ones")
	}
	drop := &tampv1.AlterTableRequest{Table: req.GetTable(), Id: req.GetId(), Revision: req.GetRevision(), Drop: req.GetDrop(), DropFoundNothing: true}
	if req.GetDropFoundNothing() && (drop.Drop == nil || req.SizeVT() != drop.SizeVT()) {
		return errors.New("drop_found_nothing goes with a drop, and no other change")
	}
	if err := checkLostFiles(req); err != nil {
		return err
	}
	if r := req.GetRetention(); r.GetSeconds() == 0 && r.GetCutoff() != 0 {
		return errors.New("the retention has a cutoff and no length")
	}
	return cmp.Or(CheckTableName(req.GetTable()), checkPolicy(req.GetPolicy()),
		CheckSchemaSize(req), checkIceberg(req.GetIceberg()), CheckDownsampling(req.GetDownsampling()),
		atMost("the retention in seconds", req.GetRetention().GetSeconds(), maxRetentionSeconds),
		atMost("the window's length in seconds", req.GetRetention().GetWindowSeconds(), maxRetentionSeconds),
		checkText("the path to remove", req.GetRemove().GetPath(), maxPathBytes),
		CheckJoining(req.GetJoining()), checkCells(req.GetRemove().GetIn()), checkCells(req.GetDrop()), checkCells(req.GetMerge()))
}

// MaxLostFiles is how many paths one report of lost files may have.
const MaxLostFiles = 1000

func checkLostFiles(req *tampv1.AlterTableRequest) error {
	report := &tampv1.AlterTableRequest{Table: req.GetTable(), Id: req.GetId(), LostFiles: req.GetLostFiles()}
	if report.LostFiles == nil {
		return nil
	}
	if report.Id == 0 || req.SizeVT() != report.SizeVT() {
		return errors.New("lost_files goes with the table's name and id, and nothing else")
	}
	err := atMost("the number of lost files", len(report.LostFiles.Paths), MaxLostFiles)
	for _, path := range report.LostFiles.Paths {
		err = cmp.Or(err, checkText("a lost file's path", path, maxPathBytes))
	}
	return err
}

func checkCells(cells *tampv1.Cells) error {
	if cells == nil {
		return nil
	}
	if minWindow, maxWindow := runstore.WindowsOf(cells); minWindow > maxWindow {
		return fmt.Errorf("the min window, %d, is above the max window, %d", minWindow, maxWindow)
	}
	return checkText("a partition", cells.GetPartition(), maxLabelBytes)
}

// CheckSubmission checks an own planner's job.
func CheckSubmission(req *tampv1.SubmitJobRequest) error {
	inputs := req.GetInputs()
	if len(inputs) == 0 {
		return errors.New("the job has no inputs")
	}
	for i, run := range inputs {
		switch {
		case len(run.GetFiles()) == 0 || run.GetPosition() == 0:
			return errors.New("an input lacks its position or its first file: give runs as a listing has them")
		case CellOf(run) != CellOf(inputs[0]):
			return errors.New("the inputs are of more than one cell, and no merge crosses cells")
		case i > 0 && run.GetPosition() <= inputs[i-1].GetPosition():
			return errors.New("the inputs' positions do not rise: give each run once, oldest first")
		}
	}
	return cmp.Or(CheckTableName(req.GetTable()), atMost("the number of inputs", len(inputs), maxFanIn))
}
