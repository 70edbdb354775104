package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// anyTable favours the first table, which makes it hot.
func (w *world) anyTable() *tampv1.TableSpec {
	return pick(w, w.plan.tables[0], pick(w, w.plan.tables...))
}

// A writer ingests. Writers share producers, so one is often the zombie of another.
type writer struct {
	*client
	// sequences holds, by table, the last sequence that the writer knows to be committed.
	sequences map[string]uint64
	// known holds, by table, an earlier ingest's lease, and blocks the tokens at hand for each shard.
	known  map[string]*tampv1.Lease
	blocks map[uint32]*block
	// guarded holds the version of the writer's last guarded commit to each table.
	guarded map[tableInHistory]uint64
}

func startWriter(c *client) {
	(&writer{c, map[string]uint64{}, map[string]*tampv1.Lease{}, map[uint32]*block{}, map[tableInHistory]uint64{}}).rest()
}

func (w *writer) rest() {
	w.after(w.between(0, w.plan.ingestGap), func() {
		if !w.weather.drained {
			w.ingest(w.anyTable(), pick(w.world, "", "producer"))
		}
	})
}

func (w *writer) ingest(spec *tampv1.TableSpec, producer string) {
	name := spec.GetName()
	sequence, known := w.sequences[name]
	if producer != "" && !known {
		w.read(&check.Read{Request: &check.Read_Get{Get: &tampv1.GetTableRequest{Table: name, Producer: producer}}}, func(r *check.Read) {
			if r.GetTable() == nil {
				w.rest()
				return
			}
			w.sequences[name] = r.GetSequence()
			w.ingest(spec, producer)
		})
		return
	}
	w.begin(name, func(lease *tampv1.Lease) {
		if lease == nil {
			w.rest()
			return
		}
		var h *holder
		h = w.hold(lease, func() {
			if !isCommitted(h.verdict.GetKind()) || h.verdict.GetAskAgain() {
				delete(w.known, name)
			}
			w.rest()
		})
		request := &tampv1.CommitRequest{}
		if producer != "" {
			request.Producer = producer
			w.stepFrom(sequence, request)
		} else {
			w.guard(lease, request)
		}
		h.work(func() {
			u := h.newUpload()
			// Most writers of a producer's step send the same rows, as a replay does.
			random := w.Rand
			if producer != "" && !w.oneIn(4) && !w.followsRows {
				random = rand.New(rand.NewPCG(w.plan.genesis.GetClusterId(), sequence+1))
			}
			for range 1 + random.IntN([]int{2, 2, 2, max(8, int(spec.GetPolicy().GetFanIn()))}[random.IntN(4)]) {
				run := u.run(w.rows(random, spec))
				run.Partition, run.Window = pick(w.world, "", "", "", "p"), pick[int64](w.world, 0, 0, 0, -3600)
				if w.plan.keyShape.oneCell {
					run.Partition, run.Window = "", 0
				}
				// Workers get into the habit of failing before any sound job comes.
				if w.plan.failingPartition && w.now < w.plan.faultsFor/2 {
					run.Partition = "p"
				}
				request.Runs = append(request.Runs, run)
			}
			u.putOrPack(request.Runs, func() {
				h.commit(request, func(kind tampv1.VerdictKind) {
					w.noteGuarded(lease, request, h.verdict)
					if w.note(name, request, kind); isCommitted(kind) {
						u.noteSaved(producer != "", request.ReadVersion != nil)
					}
				})
			})
		})
	})
}

func (w *writer) note(table string, request *tampv1.CommitRequest, kind tampv1.VerdictKind) {
	switch {
	case !isCommitted(kind):
		delete(w.sequences, table)
	case request.GetProducer() != "":
		w.sequences[table] = endOfStep(request)
	}
	if isCommitted(kind) && w.weather.healed {
		w.weather.ingested = true
	}
}

func isCommitted(kind tampv1.VerdictKind) bool {
	return kind == tampv1.VerdictKind_VERDICT_KIND_COMMITTED || kind == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED
}

func startWorker(c *client) {
	if c.plan.checking {
		c.startChecking()
	}
	formats := []string{c.plan.firstFormat(), "columns"}
	// Two workers of every format must be left to agree that a file is bad.
	if c.name == "worker2" {
		formats = formats[:1]
	}
	c.freedAt = make([]time.Duration, c.plan.slots)
	for slot := range c.freedAt {
		c.freedAt[slot] = c.now
		c.poll(slot, formats)
	}
}

// busy stands in client.freedAt for a slot that has a job.
const busy = time.Duration(-1)

func (c *client) poll(slot int, formats []string) {
	again := func() { c.poll(slot, formats) }
	request := &tampv1.PollRequest{Formats: formats, Worker: c.name, WaitMs: pick[uint64](c.world, 500, 5000, 5000), HonoursCuts: c.build.claimsCuts}
	request.MemoryBytes, request.Capabilities = c.memoryBytes(), append(c.capabilities(), c.sliceCapabilities(formats)...)
	request.Capabilities = append(request.Capabilities, c.packCapabilities(formats)...)
	c.call(&tampv1.Call{Request: &tampv1.Call_Poll{Poll: request}}, func(a *tampv1.Answer) {
		switch lease := a.GetLease(); {
		case lease == nil:
			c.after(time.Duration(a.GetRefusal().GetRetryAfterMs())*ms, again)
		case !slices.Contains(formats, lease.GetTable().GetFormat()):
			c.fail("%s got a job of a format that it did not name: %v", c.name, lease)
		default:
			c.freedAt[slot] = busy
			c.hold(lease, func() {
				c.freedAt[slot] = c.now
				again()
			}).attempt()
		}
	})
}

func (h *holder) attempt() {
	job := h.lease.GetJob()
	if job.GetAttempt() > 1 {
		h.reach("job attempted again")
	}
	if len(job.GetInputs()) == 1 {
		h.reach("job of one run attempted")
	}
	if len(job.GetCutKeys()) > 0 && !h.build.claimsCuts {
		h.fail("%s got cut keys, which it does not honour: %v", h.name, h.lease)
	} else if len(job.GetCutKeys()) > 0 {
		h.reach(map[bool]string{true: "cuts honoured", false: "cuts ignored"}[h.build.honoursCuts])
	}
	s := h.storeOf(h.lease)
	if s.outages > 0 {
		h.after(50*ms, func() { h.release(tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN, "") })
		return
	}
	if h.plan.failingPartition && !h.weather.healed && job.GetInputs()[0].GetPartition() == "p" {
		h.reach("job of a failing partition")
		h.release(tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, "")
		return
	}
	if h.misbehaves() && h.oneIn(2) {
		h.release(pick(h.world, tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED,
			tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT), "")
		return
	}
	var rows []*check.Row
	h.rowsRead = map[*tampv1.File][]*check.Row{}
	for _, run := range slices.Backward(job.GetInputs()) {
		for _, f := range run.GetFiles() {
			switch o := s.objects[f.GetPath()]; {
			case o == nil || o.damaged:
				h.release(tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, f.GetPath())
				return
			case o.poison && len(job.GetInputs()) > 2:
				h.reach("job kills its worker")
				h.die()
				return
			default:
				rows, h.rowsRead[f] = append(rows, o.rows...), o.rows
			}
		}
	}
	if job.GetSlice() != nil {
		h.attemptSlice(s)
		return
	}
	h.workAtOwnPace(len(rows), func() { h.finish(h.rewrite(rows)) })
}

// merge takes the inputs' rows, newest run first.
func merge(lease *tampv1.Lease, rows []*check.Row) (kept []*check.Row, drops *tampv1.Drops) {
	slices.SortStableFunc(rows, byKey)
	drops = &tampv1.Drops{}
	newestWins := lease.GetTable().GetMergeRule() == tampv1.MergeRule_MERGE_RULE_NEWEST_WINS
	for i, row := range rows {
		switch {
		case newestWins && i > 0 && byKey(rows[i-1], row) == 0:
			drops.Overwritten++
		case row.GetTombstone() && lease.GetJob().GetMayDropTombstones():
			drops.Tombstones++
		default:
			kept = append(kept, row)
			continue
		}
		drops.Digest += row.GetValue()
	}
	return kept, drops
}

func (h *holder) finish(rows []*check.Row, drops *tampv1.Drops) {
	u, request := h.newUpload(), &tampv1.CommitRequest{Drops: drops, InputsHash: h.lease.GetJob().InputsHash(), Shares: h.shares}
	switch {
	case h.plan.erasing && h.findsNoDeletedRow() && h.oneIn(2):
		h.reach("a rewrite leaves its inputs")
		request.Drops, request.Unchanged = nil, true
	case len(rows) == 0:
		h.reach("job without outputs")
	default:
		h.putInOrderOfArrival(rows)
		request.Runs = []*tampv1.Run{u.run(rows)}
		h.noteOutputs(h.lease.GetJob(), u.paths)
		u.lost = h.misbehaves() && h.oneIn(6) && !h.followsRows || h.plan.losingOutputs && !h.weather.healed && h.oneIn(4)
		// A mender may replace a damaged file, and its job's inputs may then go.
		if u.lost && !h.plan.curated && h.oneIn(3) {
			u.lost, u.damaged = false, true
		}
	}
	u.put(func() {
		h.commit(request, func(kind tampv1.VerdictKind) {
			if (u.lost || u.damaged) && isCommitted(kind) && !h.weather.healed {
				h.store.protectInputs(h.lease, u.paths)
			}
		})
	})
}

func startReader(c *client) {
	var next func()
	next = func() {
		if c.weather.drained {
			return
		}
		c.after(c.between(0, 200*ms), next)
		name := c.anyTable().GetName()
		if !c.oneIn(12) {
			c.list(name)
			return
		}
		c.call(&tampv1.Call{Request: &tampv1.Call_Pin{Pin: &tampv1.PinRequest{Table: name}}}, func(a *tampv1.Answer) {
			if a.GetLease() == nil {
				return
			}
			c.reach("pin")
			h := c.hold(a.GetLease(), func() {})
			c.list(name)
			c.after(c.between(0, 5*time.Second), func() {
				h.silent = c.oneIn(3)
				if !h.silent {
					h.release(tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "")
				}
			})
		})
	}
	next()
}

func (c *client) list(name string) {
	list := &tampv1.ListFilesRequest{Table: name}
	switch c.IntN(8) {
	case 0:
		list.Partition = new(pick(c.world, "", "p"))
	case 1:
		list.MinWindow = new(int64(0))
	case 2:
		list.MaxWindow = new(int64(-1))
	case 3:
		list.MinKey, list.MaxKey = c.key(), c.key()
	}
	c.read(&check.Read{Request: &check.Read_List{List: list}}, c.noteLostOutputs)
}
