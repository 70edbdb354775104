package chaos

import (
	crand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Each producer makes one job possible this often.
	stepEvery = time.Second
	// A cell has so few keys that most rows overwrite others.
	keysPerCell    = 96
	rowsPerRun     = 3
	tombstoneEvery = 5
	// Writers move on to a new window after this many steps, and keep writing to the one before.
	stepsPerWindow = 10
	partitions     = 2
	// This drains every cell soon after the load.
	quietMs = 4000

	jobDuration = 500 * time.Millisecond
	longJobs    = 0.01
	// Faults stop the work for about a quarter of a run, and a paused worker has a sixth of the slots.
	catchUp = 1.5
)

// A plan is the workload, which every process of a run works out alike. Times are on the history's clock.
type plan struct {
	Name  string
	Dir   string
	Seed  uint64
	Epoch time.Duration
	// The load lasts from Began to Ended.
	Began, Ended time.Duration

	// Workers and writers dial NamedAddresses, which differ only with --names.
	Addresses, NamedAddresses []string
	// Proxied says that Addresses are those of links that faults can cut.
	Proxied bool
	// MovesStore says that the store gets new addresses, which clients must follow.
	MovesStore         bool
	Store              *tampv1.Store
	Lease, DeleteDelay time.Duration
	Shards             uint32
	Logins             logins

	Rate                     float64
	Tables, Producers, FanIn int
	Uneven, Packs            bool
	// A crowd has no files. LinesMerger is the program for the table of lines, if there is one.
	Crowd       bool
	LinesMerger string
	Noise       []string
}

func newPlan(c config) plan {
	p := plan{
		Name: "chaos-" + strings.ToLower(crand.Text()[:8]), Dir: c.dir, Seed: c.seed, Epoch: monotonic(),
		Tables: c.tables, Producers: int(math.Ceil(c.rate * stepEvery.Seconds())), FanIn: c.fanIn,
		Rate: c.rate, Uneven: c.uneven, Packs: c.packs, Crowd: c.crowd, LinesMerger: c.linesMerger, Noise: c.noise,
	}
	if p.Crowd {
		p.Producers *= p.FanIn - 1
	}
	return p
}

// Streams of random numbers.
const (
	streamRows = iota
	streamJobs
	streamReaders
	streamFaults
	streamSideTables
	streamPython
	streamAgeing
)

// random returns the numbers for one choice, which depend only on the seed.
func (p *plan) random(stream, a, b uint64) *rand.Rand {
	mixed := rand.NewPCG(p.Seed, stream)
	return rand.New(rand.NewPCG(mixed.Uint64()+a, mixed.Uint64()+b))
}

// The run's formats are sstables, under its own name, and Parquet. So only its recorded workers get its jobs.
func (p *plan) parquetName() string { return p.Name + "-parquet" }

// asFormat returns a table's spec with the name of the format that its files really have.
func asFormat(f format.Format, spec *tampv1.TableSpec) *tampv1.TableSpec {
	spec = proto.CloneOf(spec)
	spec.Format = f.Name()
	return spec
}

// importFolder holds the objects that the run imports. It is outside the cluster's root.
func (p *plan) importFolder() string { return p.Name + "/" }

func (p *plan) tableName(table int) string { return p.Name + "-" + strconv.Itoa(table) }

func (p *plan) spec(table int) *tampv1.TableSpec {
	// Files this small make runs of several.
	policy := &tampv1.Policy{FanIn: uint32(p.FanIn), TargetFileBytes: 2 << 10, QuietMs: quietMs}
	if p.Crowd {
		policy.TargetFileBytes = 0
	}
	spec := &tampv1.TableSpec{Name: p.tableName(table), Format: p.Name, Policy: policy}
	if p.Packs && table%4 != 3 {
		spec.Packs = tampv1.Packs_PACKS_ON
	}
	if appendOnly(table) {
		spec.MergeRule = tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
	}
	return spec
}

func appendOnly(table int) bool { return table%4 == 1 }

func (p *plan) tableOf(producer int) int {
	if producer%3 == 0 {
		return 0
	}
	return (producer - producer/3) % p.Tables
}

func producerName(producer int) string { return "producer" + strconv.Itoa(producer) }

// due is when a producer's step, counted from 1, should be ingested.
func (p *plan) due(producer int, step uint64) time.Duration {
	began := p.Began + stepEvery*time.Duration(step-1)
	if p.Crowd {
		return began
	}
	return began + stepEvery*time.Duration(producer)/time.Duration(p.Producers)
}

// cellAt picks a cell that is written around a step.
func cellAt(random *rand.Rand, step uint64) (partition string, window int64) {
	return "p" + strconv.Itoa(random.IntN(partitions)), int64(step/stepsPerWindow) + random.Int64N(2)
}

// input returns a producer's step: its cell, and the sorted rows of each run. A replay gets the same.
func (p *plan) input(producer int, step uint64) (partition string, window int64, runs [][]format.Row) {
	random := p.random(streamRows, uint64(producer), step)
	partition, window = cellAt(random, step)
	// A job turns FanIn runs into one, so this many make one more job possible.
	runs = make([][]format.Row, p.FanIn-1)
	for i := range runs {
		keys := random.Perm(keysPerCell)[:rowsPerRun]
		slices.Sort(keys)
		for _, key := range keys {
			row := format.Row{Key: fmt.Appendf(nil, "%s/%d/%02d", partition, window, key)}
			row.Deleted = !appendOnly(p.tableOf(producer)) && random.IntN(tombstoneEvery) == 0
			if !row.Deleted {
				row.Value = fmt.Appendf(nil, "%d/%d/%d/%016x", producer, step, i, random.Uint64())
			}
			runs[i] = append(runs[i], row)
		}
	}
	return partition, window, runs
}

// jobTime is how long an attempt takes, beyond its merge.
func (p *plan) jobTime(lease uint64) time.Duration {
	random := p.random(streamJobs, lease, 0)
	if random.Float64() < longJobs {
		return p.Lease * 21 / 10
	}
	return between(random, jobDuration/2, 3*jobDuration/2)
}

// slots gives each worker process a share of 600 for 500 jobs/s, long jobs included, times catchUp.
func (p *plan) slots() int {
	busy := p.Rate * (1.1 + longJobs*2*p.Lease.Seconds()) * catchUp
	return max(int(math.Round(busy/workerProcesses)), 2)
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)+1))
}
