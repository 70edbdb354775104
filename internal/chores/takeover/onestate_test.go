package takeover_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoShardOfARestoreRunsOnTheEmptyClustersSettings(t *testing.T) {
	t.Parallel()
	for _, movedTo := range []string{"", otherStore} {
		inEstate(t, func(e *estate) {
			e.loseDisks(onebox.Endpoint, e.latest())
			e.other.Mount(e.old.Copy())
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{MovedTo: movedTo}))
			e.wantItsSettings()
		})
	}
}

func TestSettingsCannotChangeBeforeARestoreHasReadThem(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.loseDisks(onebox.Endpoint, e.latest())
		change := &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{LeaseMs: 20_000}}}}
		_, err := e.Log(e.T.Context(), 0, change)
		wantRefusal(e.T, err, "must first take over")
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
		e.tableIn(0).Do(change)
		e.wantItsSettings()
	})
}

func TestOneBadReadingOfASoundLinkCostsARestoreNothing(t *testing.T) {
	t.Parallel()
	for bad, reached := int32(1), true; reached; bad++ {
		inEstate(t, func(e *estate) {
			link := e.lastLink(1)
			e.write()
			want := e.tables()
			e.loseDisks(onebox.Endpoint, e.latest())
			var readings atomic.Int32
			e.old.Spoil(func(r onebox.Request) bool { return r.Path == link && readings.Add(1) == bad })
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
			e.wantTables(want)
			reached = readings.Load() >= bad
		})
	}
}

func TestARestoreThatHasBegunGivesUpALinkOnlyByTheFlag(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct{ last, damaged bool }{{false, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", tc), func(t *testing.T) {
			inEstate(t, func(e *estate) {
				before := e.tables()
				e.tableIn(1).Ingest(1)
				time.Sleep(aMoment)
				link := e.lastLink(1)
				if !tc.last {
					e.tableIn(1).Ingest(1)
					time.Sleep(aMoment)
				}
				e.loseDisks(onebox.Endpoint, e.latest())
				if flipABit(e.old, link); !tc.damaged {
					e.old.Edit(func(d onebox.Disk) { delete(d, link) })
				}
				wantRefusal(e.T, e.takeOver(&tampv1.TakeoverRequest{AllowMissing: true}), "--give-up-commits")
				must(e.T, e.takeOver(&tampv1.TakeoverRequest{GiveUpCommits: true}))
				e.wantTables(before)
			})
		})
	}
}

func TestARestoreIsUndoneByItsBackup(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*estate) (movedTo string){
		"a shard has no file": func(e *estate) string {
			e.tableIn(1).Drop()
			e.write()
			return ""
		},
		"one shard has yet to save its cold start": func(e *estate) string {
			e.write()
			image := e.Image()
			e.Stop()
			e.old.Before(e.noLinksOf(2))
			e.Cluster = image.Start(e.T)
			time.Sleep(aMoment)
			return ""
		},
		"the last state is in a store that was left": func(e *estate) string {
			e.copyBucket()
			e.other.Before(e.noLinksOf(0, 1, 2))
			_ = e.move() // It never ends.
			return otherStore
		},
	} {
		t.Run(name, func(t *testing.T) {
			inEstate(t, func(e *estate) {
				old, then := e.backUp(), e.tables()
				movedTo := before(e)
				last := e.tables()
				e.cutPower()
				e.loseDisks(onebox.Endpoint, old.String())
				must(e.T, e.takeOver(&tampv1.TakeoverRequest{MovedTo: movedTo}))
				e.wantTables(then)
				time.Sleep(aMoment)
				all := e.backups()
				e.loseDisks(cmp.Or(movedTo, onebox.Endpoint), backup.IDOf(all[len(all)-1]).String())
				must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
				e.wantTables(last)
			})
		})
	}
}

func TestABackupThatARestoreInterruptsNeverBecomesComplete(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		old := e.backUp()
		e.write()
		e.old.Before(e.noLinksOf(1))
		running, err := backup.Promise(e.T.Context(), e, backup.Begin(e.chain, backup.NewRequest(), time.Now()))
		must(e.T, err)
		e.cutPower()
		must(e.T, e.restore(old.String()))
		time.Sleep(aMoment)
		if slices.ContainsFunc(e.backups(), func(h *wire.BackupHold) bool { return h.Id == running.Id }) {
			e.T.Error("it is complete, with a part from after the restore")
		}
	})
}

func TestARestoreThatWasLeftHalfDoneIsFinishedUndoneOrAccepted(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"finished", "undone", "accepted"} {
		t.Run(next, func(t *testing.T) {
			inEstate(t, func(e *estate) {
				old, want := e.backUp(), e.tables()
				e.write()
				last := e.tables()
				e.old.Before(e.noLinksOf(2))
				if e.restore(old.String()) == nil {
					e.T.Fatal("the restore has ended")
				}
				e.cutPower()
				refusal := e.restore(e.latest())
				wantRefusal(e.T, refusal, "finish it with --restore "+old.String())
				switch next {
				case "finished":
					must(e.T, e.restore(old.String()))
				case "undone":
					then, err := backup.ParseTime(regexp.MustCompile(`--at (\S+Z)`).FindStringSubmatch(refusal.Error())[1])
					must(e.T, cmp.Or(err, e.restore(e.at(then))))
					want = last
				default:
					must(e.T, e.takeOver(&tampv1.TakeoverRequest{GiveUpCommits: true}))
					want[e.tableIn(2).Name] = last[e.tableIn(2).Name]
				}
				e.wantTables(want)
				must(e.T, e.restore(e.latest()))
				e.wantTables(want)
			})
		})
	}
}

func TestARestoreInTheNewStoreKnowsOfAMoveThatNeverEnded(t *testing.T) {
	t.Parallel()
	for _, late := range [][]uint32{{1, 2}, {0, 1, 2}} {
		inEstate(t, func(e *estate) {
			e.copyBucket()
			want := e.tables()
			e.other.Before(e.noLinksOf(late...))
			_ = e.move() // It never ends.
			e.cutPower()
			e.loseDisks(otherStore, e.latest())
			wantRefusal(e.T, e.takeOver(&tampv1.TakeoverRequest{AllowMissing: true}), "--store-endpoint "+onebox.Endpoint+" --moved-to "+otherStore)
			e.loseDisks(onebox.Endpoint, e.latest())
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{MovedTo: otherStore}))
			e.wantTables(want)
		})
	}
}

func TestFollowingOneShardsSealLosesNothingOfThoseThatHaveNone(t *testing.T) {
	t.Parallel()
	for _, announced := range []bool{true, false} {
		inEstate(t, func(e *estate) {
			e.copyBucket()
			want, o, copied := e.tables(), e.Operator(), e.other.Copy()
			o.Cluster = deciding{e, func() {
				e.old.Before(e.noLinksOf(1, 2))
				if e.other.Before(down); !announced {
					e.other.Mount(copied) // So it is after an earlier release's move.
				}
			}}
			_, err := o.Move(e.T.Context(), &tampv1.ConfigureRequest{Settings: inOtherStore()})
			wantRefusal(e.T, err, "the move is decided")
			e.cutPower()
			wantRefusal(e.T, e.restore(e.latest()), "--moved-to")
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{MovedTo: otherStore}))
			e.wantTables(want)
		})
	}
}

func TestARestoreToATimeAfterTheHistoryIsRefused(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.old.Before(down)
		e.tableIn(1).Ingest(1)
		time.Sleep(aMoment)
		lost := time.Now()
		e.cutPower()
		wantRefusal(e.T, e.restore(e.at(lost)), "does not have the state of that time")
		must(e.T, e.restore(e.latest()))
		wantRefusal(e.T, e.restore(e.at(lost)), "does not have the state of that time")
	})
}

func TestATimeBeforeARestoreStaysInReachThoughAShardWasIdle(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		time.Sleep(aMoment)
		then, want := time.Now(), e.tables()
		time.Sleep(time.Second)
		e.tableIn(1).Ingest(1)
		time.Sleep(aMoment)
		must(e.T, e.restore(e.latest()))
		must(e.T, e.restore(e.at(then)))
		e.wantTables(want)
	})
}

func TestGivingUpCommitsEndsNoClonesHoldOnItsFiles(t *testing.T) {
	t.Parallel()
	for shard := range uint32(2) {
		inEstateWith(t, &tampv1.Settings{BackupsKept: 1}, func(e *estate) {
			var files []string
			for shard := range uint32(estateShards) {
				files = append(files, e.tableIn(shard).Ingest(1)...)
			}
			time.Sleep(aMoment)
			must(e.T, chores.Settle(e.T.Context(), e, shard))
			hole := e.lastLink(shard)
			_, err := backup.Lend(e.T.Context(), chores.Machine{}, e, e.backUp(), &tampv1.BackupUses{Clones: []uint64{7}})
			must(e.T, err)
			e.loseDisks(onebox.Endpoint, e.latest())
			e.old.Edit(func(d onebox.Disk) { delete(d, hole) })
			must(e.T, e.takeOver(&tampv1.TakeoverRequest{GiveUpCommits: true}))
			time.Sleep(aMoment)
			for shard := range uint32(estateShards) {
				e.tableIn(shard).PauseDeleting(false)
				e.tableIn(shard).Drop()
			}
			e.backUp()
			time.Sleep(aWhile)
			e.WantFiles(true, files...)
			check, err := e.Operator().CheckStore(e.T.Context(), &tampv1.CheckStoreRequest{Shard: shard, Store: e.Genesis.GetSettings().GetStore()})
			if err != nil || len(check.GetMissingBackups()) > 0 {
				e.T.Errorf("no copy of the store would do for a move: %v, %v", check, err)
			}

			for _, h := range e.backups() {
				_, err := backup.Promise(e.T.Context(), e, backup.Delete(backup.IDOf(h), &tampv1.DeleteBackupRequest{Exported: true, Cloned: true}))
				must(e.T, err)
			}
			time.Sleep(aWhile)
			e.WantFiles(false, files...)
		})
	}
}

// The first history's move never sealed the old store, where an image then goes on. The bucket is still being copied.
func TestATakeoverThatEndsAMoveAdoptsNoCopyOfAHistoryThatGoesOnInTheOldStore(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		image := interruptAMove(c, old)
		other.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" {
				return onebox.ErrDown
			}
			return nil
		})
		c.TakeOver(&tampv1.TakeoverRequest{MovedTo: otherStore, OldStoreGone: true})
		old.Before(nil)
		image.Start(c.T)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		other.Before(nil)
		time.Sleep(aWhile)
		_, err := c.Operator().Takeover(c.T.Context(), consent)
		wantRefusal(c.T, err, "has gone on in "+onebox.Endpoint)
	})
}

func TestNoTakeoverLeavesAShardBehindInAnotherStore(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		image := e.Image()
		e.write()
		e.Stop()
		e.Cluster = image.Start(e.T)
		time.Sleep(aMoment)
		e.other.Mount(e.old.Copy())
		o := e.Operator()
		o.Cluster = without{e, 0}
		_, err := o.Takeover(e.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: otherStore})
		wantRefusal(e.T, err, "have no leader")
	})
}

// without is a cluster in which one shard has no leader.
type without struct {
	chores.Logger
	shard uint32
}

func (w without) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if id == w.shard {
		return nil, errors.New("it has no leader")
	}
	return w.Logger.Log(ctx, id, commands...)
}

func TestARestoreThatReachesItsShardsOneByOneIsStillOneDecision(t *testing.T) {
	t.Parallel()
	for late := range uint32(2) {
		inEstate(t, func(e *estate) {
			old, then := e.backUp(), e.tables()
			e.write()
			last := e.tables()
			e.loseDisks(onebox.Endpoint, old.String())
			o := e.Operator()
			o.Cluster = without{e, late}
			_, err := o.Takeover(e.T.Context(), consent)
			time.Sleep(aMoment)
			must(e.T, cmp.Or(err, e.takeOver(&tampv1.TakeoverRequest{})))
			e.wantItsSettings()
			time.Sleep(aMoment)
			undo := backup.IDOf(e.backups()[1])
			must(e.T, e.restore(e.latest()))
			e.wantTables(then)
			must(e.T, e.restore(undo.String()))
			e.wantTables(last)
		})
	}
}

func TestATimeBetweenTheCopyOfABucketAndItsMoveIsRestored(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.copyBucket()
		then, want := time.Now(), e.acknowledged
		time.Sleep(time.Second)
		e.tableIn(1).Drop()
		must(e.T, e.move())
		e.write()
		time.Sleep(aWhile)
		e.loseDisks(otherStore, e.at(then))
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
		e.wantOneOf(want)
	})
}

// A leaderless cluster loses its leaders whenever a link is asked for.
type leaderless struct{ chores.Logger }

func (l leaderless) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if commands[0].GetChain().GetWant() {
		return nil, status.Error(codes.Unavailable, "no leader")
	}
	return l.Logger.Log(ctx, id, commands...)
}

func TestAMoveThatMeetsAnElectionDoesNotAdviseGivingUpTheStore(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		o := e.Operator()
		o.Cluster = leaderless{e}
		if _, err := o.Move(e.T.Context(), &tampv1.ConfigureRequest{Settings: inOtherStore()}); status.Code(err) != codes.Unavailable {
			e.T.Errorf("the move gave %v", err)
		}
	})
}
