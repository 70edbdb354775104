package check

import (
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	failed   = tampv1.ReleaseCause_RELEASE_CAUSE_FAILED
	badInput = tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT
)

// Each history is played twice: once within what the documents allow, and once just outside it.
func TestAnExcuseCoversOnlyWhatItExplains(t *testing.T) {
	for _, test := range []struct {
		name, rule string
		play       func(s *script, excused bool)
	}{
		{"a removal ends the job that holds the newest run", "lease ended early", func(s *script, excused bool) {
			runs := []*tampv1.Run{s.ingest(), s.ingest(), s.ingest()}
			s.list(runs...)
			l := s.poll(runs[pick(excused, 2, 1)])
			s.removeFile(runs[0])
			s.renew(l, late)
		}},
		{"the cancel of a job that no worker got ends only its own merge", "lease ended early", func(s *script, excused bool) {
			l := s.part(false, s.ingest())
			s.record(true, &Event_Admin{&Admin{Request: &Admin_Cancel{&tampv1.CancelJobRequest{Table: "t", Job: 99}}, Merge: pick[uint64](excused, 1, 2)}})
			s.renew(l, late)
		}},
		{"the cancel of a job that is no part ends no merge", "lease ended early", func(s *script, excused bool) {
			l := s.part(false, s.ingest())
			s.record(true, &Event_Admin{&Admin{Request: &Admin_Cancel{&tampv1.CancelJobRequest{Table: "t", Job: 99}}, Merge: pick[uint64](excused, 1, 0)}})
			s.renew(l, late)
		}},
		{"only a part that fits no worker ends its merge at the first try", "lease ended early", func(s *script, excused bool) {
			l := s.part(false, s.ingest())
			s.fail("w", 1, pick(excused, tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, failed), s.ingest())
			s.renew(l, late)
		}},
		{"a job that loses leases waits only once it may be quarantined", "late reassignment", func(s *script, excused bool) {
			s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: pick[uint32](excused, 5, 3), Inputs: []*tampv1.Run{s.ingest()}})
			s.idle(leaseTime + time.Minute)
		}},
		{"a job that is split may leave a file out, but its halves start on time", "late reassignment", func(s *script, excused bool) {
			runs := []*tampv1.Run{s.ingest(), s.ingest(), s.ingest()}
			s.release(s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: 3, Inputs: runs}))
			s.idleBeside(pick(excused, 900*time.Millisecond, 1100*time.Millisecond))
			s.merge(runs[1:]...)
		}},
		{"a job that keeps making no progress may back off", "late reassignment", func(s *script, excused bool) {
			l := s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: 3, Inputs: []*tampv1.Run{s.ingest()}})
			for range pick(excused, 119, 100) {
				s.now += leaseTime / 2
				s.answer(&tampv1.Call{Request: &tampv1.Call_Renew{Renew: &tampv1.RenewRequest{Token: l.GetToken()}}}, renewed)
			}
			s.idle(leaseTime + 5*time.Second)
		}},
		{"the quiet time stands still for an outage, and no longer", "late job start", func(s *script, excused bool) {
			s.spec.Policy.QuietMs, s.spec.Policy.FanIn = 10_000, 10
			a, b := s.ingest(), s.ingest()
			s.lasting(5*time.Second, func() { s.fault(&Fault{Effect: Effect_EFFECT_OUTAGE}) })
			s.now += 6 * time.Second
			s.alter(&tampv1.AlterTableRequest{MergingPaused: new(false)})
			s.idleBeside(pick(excused, 4500*time.Millisecond, 5500*time.Millisecond))
			s.merge(a, b)
		}},
		{"an outage that never ends puts the quiet time off for good", "late job start", func(s *script, excused bool) {
			s.spec.Policy.QuietMs, s.spec.Policy.FanIn = 1, 10
			if excused {
				s.record(false, &Event_Fault{&Fault{Effect: Effect_EFFECT_OUTAGE}})
			}
			a, b := s.ingest(), s.ingest()
			s.now += time.Second
			s.alter(&tampv1.AlterTableRequest{MergingPaused: new(false)})
			s.idleBeside(5 * time.Second)
			s.merge(a, b)
		}},
		{"a failover that puts off the quiet time counts once", "late job start", func(s *script, excused bool) {
			s.spec.Policy.QuietMs, s.spec.Policy.FanIn = 1000, 10
			a, b := s.ingest(), s.ingest()
			s.now += 900 * time.Millisecond
			s.lasting(300*time.Millisecond, func() { s.fault(&Fault{Effect: Effect_EFFECT_FAILOVER}) })
			s.now -= 100 * time.Millisecond
			s.alter(&tampv1.AlterTableRequest{MergingPaused: new(false)})
			s.idleBeside(pick(excused, 2900*time.Millisecond, 3100*time.Millisecond))
			s.merge(a, b)
		}},
		{"a failure excuses no reassignment that was already late", "late reassignment", func(s *script, excused bool) {
			l := s.poll(s.ingest())
			s.idle(time.Minute)
			s.now -= time.Minute - leaseTime - pick(excused, 900*time.Millisecond, 1100*time.Millisecond)
			s.answer(&tampv1.Call{Request: &tampv1.Call_Release{Release: &tampv1.ReleaseRequest{Token: l.GetToken(), Cause: failed}}}, late)
		}},
		{"other rows are no duplicate", "false replay accepted", func(s *script, excused bool) {
			s.produceRows(s.begin(), 1, 7, committed)
			s.produceRows(s.begin(), 1, pick[uint64](excused, 7, 8), duplicate)
		}},
		{"a replay goes uncompared only once its step is forgotten", "replay not compared", func(s *script, excused bool) {
			for sequence := range pick[uint64](excused, 34, 33) {
				s.produceRows(s.begin(), sequence+1, 7, committed)
			}
			s.produceRows(s.begin(), 2, 7, sequenceUsed)
		}},
		{"a replay goes uncompared beside a blamed file only until that is merged", "replay not compared", func(s *script, excused bool) {
			bad := s.ingest()
			s.produceRows(s.begin(), 1, 7, committed)
			if s.fail("w", 1, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, bad); !excused {
				s.merge(bad)
			}
			s.produceRows(s.begin(), 1, 7, sequenceUsed)
		}},
		{"other rows go uncompared only after the first step", "replay not compared", func(s *script, excused bool) {
			for sequence := range uint64(34) {
				s.produceRows(s.begin(), sequence+1, 7, committed)
			}
			s.produceRows(s.begin(), pick[uint64](excused, 2, 1), 8, sequenceUsed)
		}},
		{"a job has no sequence", "replay not compared", func(s *script, excused bool) {
			old := s.poll(s.ingest())
			s.now += time.Minute
			l := s.retry(old)
			s.commit(l, committed, s.output(l))
			s.commit(old, pick(excused, duplicate, sequenceUsed), s.output(old))
		}},
		{"a duplicate makes only another result late", "lease ended early", func(s *script, excused bool) {
			s.produceRows(s.begin(), 1, 7, committed)
			l := s.begin()
			s.produceRows(l, 1, 7, duplicate)
			s.renew(l, duplicate)
			s.produceRows(l, pick[uint64](excused, 2, 1), 7, late)
		}},
		{"a move of the store ends no later lease", "lease ended early", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			if !excused {
				s.fault(&Fault{Effect: Effect_EFFECT_STORE_MOVE})
			}
			l := s.poll(a, b)
			if excused {
				s.fault(&Fault{Effect: Effect_EFFECT_STORE_MOVE})
			}
			s.renew(l, late)
		}},
		{"a wrong store ends no later lease", "lease ended early", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			if !excused {
				s.fault(&Fault{Effect: Effect_EFFECT_WRONG_STORE})
				s.idle(6 * time.Second)
			}
			l := s.poll(a, b)
			if excused {
				s.fault(&Fault{Effect: Effect_EFFECT_WRONG_STORE})
			}
			s.renew(l, late)
		}},
		{"a shard that was down beside a wrong store ends leases only soon after", "lease ended early", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			s.lasting(time.Second, func() { s.fault(&Fault{Effect: Effect_EFFECT_WRONG_STORE}) })
			s.lasting(time.Second, func() { s.fault(&Fault{Effect: Effect_EFFECT_OUTAGE}) })
			s.idle(pick(excused, 10*time.Second, 20*time.Second))
			s.renew(s.poll(a, b), late)
		}},
		{"an erasure keeps the version only if its cell has merged to nothing", "version went back", func(s *script, excused bool) {
			// An earlier run that merged to nothing excuses no later erasure.
			earlier := s.grant(pollCall(), &tampv1.Job{Id: 8, Attempt: 1, MayDropTombstones: true, Inputs: []*tampv1.Run{s.ingestKeys("z=")}})
			s.answer(commitCall(&tampv1.CommitRequest{Token: earlier.GetToken(), Drops: &tampv1.Drops{Tombstones: 1}}), committed)
			a := s.ingestKeys("a=")
			read := []*tampv1.CellVersion{{Written: s.version}}
			if excused {
				l := s.grant(pollCall(), &tampv1.Job{Id: 9, Attempt: 1, MayDropTombstones: true, Inputs: []*tampv1.Run{a}})
				s.answer(commitCall(&tampv1.CommitRequest{Token: l.GetToken(), Drops: &tampv1.Drops{Tombstones: 1}}), committed)
			}
			s.read(&Read{Request: &Read_Get{&tampv1.GetTableRequest{Table: "t"}}})
			s.version--
			cells := &tampv1.Replacement{TableId: s.id, Incarnation: 1, Cells: &tampv1.Cells{}, Read: read}
			s.answer(commitCall(&tampv1.CommitRequest{Token: s.begin().GetToken(), Replace: cells}), committed)
		}},
		{"a removal ends no lease that outlived it", "lease ended early", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			l := s.poll(b)
			s.removeFile(a)
			if !excused {
				s.renew(l, renewed)
			}
			s.renew(l, late)
		}},
		{"a merge ends once two workers blame a file", "lease ended early", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			l := s.part(false, a)
			s.fail("one", 1, badInput, b)
			s.fail(pick(excused, "another", "one"), 2, badInput, b)
			s.renew(l, late)
		}},
		{"a merge ends once a part has failed five times", "lease ended early", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			l := s.part(false, a)
			for attempt := range pick[uint32](excused, 5, 4) {
				s.fail("one", attempt+1, failed, b)
			}
			s.renew(l, late)
		}},
		{"a pause delays a reassignment until it ends", "late reassignment", func(s *script, excused bool) {
			l := s.poll(s.ingest())
			s.alter(&tampv1.AlterTableRequest{MergingPaused: new(true)})
			s.alter(&tampv1.AlterTableRequest{MergingPaused: new(excused)})
			s.idle(2 * leaseTime)
			s.retry(l)
		}},
		{"in a divided cell, the ingest that completes a block brings its job on", "late job start", func(s *script, excused bool) {
			s.spec.Policy = &tampv1.Policy{FanIn: pick[uint32](excused, 5, 4), FullRunBytes: 200}
			runs := []*tampv1.Run{s.ingest(), s.ingest(), s.ingest(), s.ingest()}
			s.list(runs...)
			s.idleBeside(1100 * time.Millisecond)
			s.ingest()
			s.merge(runs[:2]...)
		}},
		{"a merge that is given up frees older runs than its part shows", "late job start", func(s *script, excused bool) {
			s.spec.Policy = &tampv1.Policy{FanIn: 2}
			a, b, c := s.ingest(), s.ingest(), s.ingest()
			s.list(a, b, c)
			s.now -= 2 * s.callTime
			s.idleBeside(1100 * time.Millisecond)
			for attempt := range pick[uint32](excused, 5, 4) {
				s.fail("one", attempt+1, failed, c)
			}
			s.merge(a, b)
		}},
		{"an ingest brings on the jobs of a table with too many runs", "late job start", func(s *script, excused bool) {
			s.spec.Policy = &tampv1.Policy{FanIn: 10, MaxBacklogRuns: pick[uint64](excused, 4, 5)}
			s.merge(s.ingest(), s.ingest())
			s.merge(s.ingest(), s.ingest())
			a, b := s.ingest(), s.ingest()
			s.idleBeside(1100 * time.Millisecond)
			s.ingest()
			s.merge(a, b)
		}},
		{"the wait for quiet counts from the newest run that is left", "late job start", func(s *script, excused bool) {
			s.spec.Policy = &tampv1.Policy{FanIn: 10, QuietMs: 2000}
			a, b := s.ingest(), s.ingest()
			s.now += 900 * time.Millisecond
			c := s.ingest()
			s.list(a, b, c)
			s.removeFile(c)
			s.idleBeside(pick(excused, 1200*time.Millisecond, 3100*time.Millisecond))
			s.merge(a, b)
		}},
		{"a paused worker excuses only its own jobs", "late job start", func(s *script, excused bool) {
			s.client = "writer"
			a, b := s.ingest(), s.ingest()
			s.fault(&Fault{Effect: Effect_EFFECT_CLIENT, Target: pick(excused, "taker", "writer")})
			s.client = "idler"
			s.idleBeside(1100 * time.Millisecond)
			s.client = "taker"
			s.merge(a, b)
		}},
		{"a deletion holds back only the jobs of its own cells", "late job start", func(s *script, excused bool) {
			a := s.ingest()
			cells := &tampv1.Cells{Partition: new(pick(excused, "", "other"))}
			s.record(true, &Event_Deletion{&RowDeletion{TableId: s.id, Cells: cells, State: tampv1.DeletionState_DELETION_STATE_OPEN}})
			b := s.ingest()
			s.idleBeside(1100 * time.Millisecond)
			s.merge(a, b)
		}},
		{"a deletion is a cause for a conflict only in its own cells", "false conflict", func(s *script, excused bool) {
			s.ingest()
			s.record(true, &Event_Deletion{&RowDeletion{TableId: s.id, Cells: &tampv1.Cells{MinWindow: new(pick[int64](excused, 0, 1))}, State: tampv1.DeletionState_DELETION_STATE_OPEN}})
			cells := &tampv1.Replacement{TableId: s.id, Incarnation: 1, Cells: &tampv1.Cells{MaxWindow: new(int64(0))}, Read: []*tampv1.CellVersion{{Written: 1}}}
			s.answer(commitCall(&tampv1.CommitRequest{Token: s.begin().GetToken(), Replace: cells}), conflict)
		}},
		{"only a store that forgets a delete brings an object back", "garbage left", func(s *script, excused bool) {
			a := s.ingest()
			out := s.merge(a)
			s.now += deleteDelay
			s.remove(pathOf(a))
			s.now -= s.callTime
			s.fault(&Fault{Effect: pick(excused, Effect_EFFECT_STORE_LOSS, Effect_EFFECT_NONE)})
			s.fault(&Fault{Effect: Effect_EFFECT_OVERRIDE})
			s.record(true, &Event_Inventory{&Inventory{Paths: []string{pathOf(a), pathOf(out)}}})
		}},
		{"a rollback hides only what was put after its copy", "live file deleted", func(s *script, excused bool) {
			a := s.put(s.ingest(), "a=1")
			s.now -= pick(excused, s.callTime, -s.callTime)
			s.lasting(time.Second, func() { s.fault(&Fault{Effect: Effect_EFFECT_STORE_LOSS, RolledBack: true}) })
			s.now -= time.Second / 2
			s.record(true, &Event_Object{&Object{Access: Access_ACCESS_MISSING, Path: pathOf(a)}})
		}},
		{"overload excuses a late start, and another slot's throttled poll does not", "late job start", func(s *script, excused bool) {
			a, b := s.ingest(), s.ingest()
			s.exchange(pollCall(), &tampv1.Answer{Refusal: &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED}})
			s.fault(&Fault{Effect: pick(excused, Effect_EFFECT_OVERLOAD, Effect_EFFECT_NONE)})
			s.now -= s.callTime
			s.idleBeside(1100 * time.Millisecond)
			s.merge(a, b)
		}},
		{"an absence of the store excuses a late start only if it outlasts the store lease", "late job start", func(s *script, excused bool) {
			s.lasting(pick(excused, 16*time.Second, 14*time.Second), func() { s.fault(&Fault{Effect: Effect_EFFECT_NO_STORE}) })
			a, b := s.ingest(), s.ingest()
			s.idleBeside(1100 * time.Millisecond)
			s.merge(a, b)
		}},
		{"a wrong store excuses a late start, though it is soon mended", "late job start", func(s *script, excused bool) {
			s.lasting(time.Second, func() { s.fault(&Fault{Effect: pick(excused, Effect_EFFECT_WRONG_STORE, Effect_EFFECT_NO_STORE)}) })
			a, b := s.ingest(), s.ingest()
			s.idleBeside(1100 * time.Millisecond)
			s.merge(a, b)
		}},
		{"an outage excuses slow commits, and throttled polls do not", "slow commits", func(s *script, excused bool) {
			s.lasting(time.Hour, func() {
				s.exchange(pollCall(), &tampv1.Answer{Refusal: &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_THROTTLED}})
				s.now = 0
				s.fault(&Fault{Effect: pick(excused, Effect_EFFECT_OUTAGE, Effect_EFFECT_NONE)})
				s.now = 0
			})
			for range 100 {
				l := s.poll(s.ingest())
				s.lasting(commitP99Bound+time.Millisecond, func() { s.commit(l, committed, s.output(l)) })
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) { playBothWays(t, test.rule, test.play) })
	}
}

func playBothWays(t *testing.T, rule string, play func(s *script, excused bool)) {
	if err := judge(func(s *script) { play(s, true) }).Err(); err != nil {
		t.Errorf("with its excuse: %v", err)
	}
	report := judge(func(s *script) { play(s, false) })
	if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == rule }) {
		t.Errorf("without its excuse, want %q and got: %v", rule, report.Err())
	}
}

func pick[T any](excused bool, ifExcused, otherwise T) T {
	if excused {
		return ifExcused
	}
	return otherwise
}

// idleBeside records a slot that was idle from just before the last answer.
func (s *script) idleBeside(d time.Duration) {
	s.now -= 2 * s.callTime
	s.idle(d)
}
