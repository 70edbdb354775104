package rewrites_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const quiet = 4 * time.Second

// A packedCluster has one shard, in simulated time. Its test plays the workers.
type packedCluster struct {
	*onebox.Cluster
	claims uint64
}

func withPackedCluster(t *testing.T, test func(*testing.T, *packedCluster)) {
	synctest.Test(t, func(t *testing.T) {
		settings := &tampv1.Settings{DeleteDelayMs: uint64(time.Hour.Milliseconds())}
		c := &packedCluster{Cluster: onebox.New(t, onebox.Options{ChoreLag: 20 * time.Millisecond, Settings: settings})}
		defer c.Stop()
		test(t, c)
	})
}

func (c *packedCluster) create(name string) onebox.Table {
	spec := &tampv1.TableSpec{Name: name, Format: "f", Packs: tampv1.Packs_PACKS_ON, Policy: &tampv1.Policy{QuietMs: uint64(quiet.Milliseconds())}}
	t := c.Table(name)
	t.Do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	return t
}

// ingestPacked commits a packed file to each of some cells, whose windows may repeat.
func ingestPacked(t onebox.Table, files int, window func(i int) int64) {
	begin := t.BeginIngest()
	begin.GetBeginIngest().Capabilities = []string{"f+packs"}
	lease := t.Do(begin)
	token := lease.GetLease().GetToken()
	pack := packname.Pack{Incarnation: token.GetIncarnation(), First: token.GetCounter(), Last: token.GetCounter(), Files: uint32(files), Bytes: uint32(files), Serial: 1}
	req := &tampv1.CommitRequest{Token: token}
	for i := range files {
		name := packname.File{Pack: pack, Number: uint32(i), Offset: uint32(i), Bytes: 1, Plain: fmt.Sprint(i)}.Name()
		file := &tampv1.File{Path: rules.Prefix(lease.Root, catalog.TableID(lease.TableId), token) + name, Bytes: 1, Rows: 1, Checksum: new(uint32), Tombstones: new(uint64)}
		req.Runs = append(req.Runs, &tampv1.Run{Window: window(i), Files: []*tampv1.File{file}})
	}
	t.Do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
}

// work does one job, and returns the number of its inputs, or 0 if there is none.
func (c *packedCluster) work() int {
	c.claims++
	t := c.Table("")
	claim := &wire.Claim{Session: 1, Call: c.claims, Poll: &tampv1.PollRequest{Formats: []string{"f", "f+packs"}, Worker: "w"}}
	job := t.Ask(&wire.Command{Op: &wire.Command_Claim{Claim: claim}})
	if job.GetLease() == nil {
		return 0
	}
	inputs, rows := catalog.Unpack(job.PackedInputs, job.Root, catalog.TableID(job.TableId)), uint64(0)
	for _, run := range inputs {
		rows += run.Files[0].Rows
	}
	t.Do(t.Upload(job, rows).Commit)
	return len(inputs)
}

// workFor has idle workers for a while, and counts their jobs.
func (c *packedCluster) workFor(d time.Duration) (jobs int) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for c.work() > 0 {
			jobs++
		}
	}
	return jobs
}

func oneCell(int) int64   { return 0 }
func ownCell(i int) int64 { return int64(i) + 1 }

func TestWorkersThatReturnMergePackedRunsAndDoNotCopyEach(t *testing.T) {
	withPackedCluster(t, func(t *testing.T, c *packedCluster) {
		table := c.create("t")
		ingestPacked(table, 200, oneCell)
		time.Sleep(20 * quiet)
		if jobs := c.workFor(2 * quiet); jobs > 25 || table.Info().GetRuns() != 1 {
			t.Errorf("200 runs took %d jobs, and became %d", jobs, table.Info().GetRuns())
		}
	})
}

// The cell is written too slowly to fill a block before its first runs are due to be copied out.
func TestKnownBugRunsThatComeInAnOutageAreHeldForCopies(t *testing.T) {
	withPackedCluster(t, func(t *testing.T, c *packedCluster) {
		table := c.create("t")
		ingestPacked(table, 1, func(int) int64 { return 1000 })
		time.Sleep(3 * quiet)
		for range 40 {
			ingestPacked(table, 1, oneCell)
			time.Sleep(quiet / 2)
		}
		var wrong error
		if jobs := c.workFor(4 * quiet); table.Info().GetRuns() != 2 {
			t.Fatalf("two cells have %d runs", table.Info().GetRuns())
		} else if jobs > 3 {
			wrong = fmt.Errorf("two cells took %d jobs", jobs)
		}
		known.Bug(t, wrong)
	})
}

func TestCopiesOutOfPacksLeaveMergesTheirTurns(t *testing.T) {
	withPackedCluster(t, func(t *testing.T, c *packedCluster) {
		table := c.create("t")
		ingestPacked(table, 100, ownCell)
		time.Sleep(3 * quiet)
		ingestPacked(table, 10, oneCell)
		if first, second := c.work(), c.work(); first != 10 && second != 10 {
			t.Errorf("beside 100 waiting copies, the first jobs have %d and %d inputs", first, second)
		}
	})
}

func TestEveryPackedFileIsCopiedOutOnTime(t *testing.T) {
	for _, tables := range []int{1, 2000} {
		t.Run(fmt.Sprint(tables, " tables"), func(t *testing.T) {
			withPackedCluster(t, func(t *testing.T, c *packedCluster) {
				const files = 2000
				for i := range tables {
					table := c.create(fmt.Sprint("t", i))
					for from := 0; from < files/tables; from += 200 {
						ingestPacked(table, min(200, files/tables), func(i int) int64 { return int64(from + i) })
					}
				}
				if jobs := c.workFor(quiet*3/2 + 3*time.Second + files/time.Duration(tables)*time.Millisecond); jobs != files {
					t.Errorf("in %d tables, %d of %d files were copied out in time", tables, jobs, files)
				}
			})
		})
	}
}
