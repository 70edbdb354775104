package disaster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/fakes/proxy"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server/servertest"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In these files, c is a client behind a proxy that gives answers of its own.
func TestEveryCallOfTheGoClientIsMadeBehindAProxy(t *testing.T) {
	var tests []byte
	for _, path := range []string{"proxies_test.go", "../../server/proxies_test.go"} {
		text, err := os.ReadFile(path)
		must(t, err)
		tests = append(tests, text...)
	}
	sendNothing := []string{"Addresses", "Close", "Door"}
	for method := range reflect.TypeFor[*client.Client]().Methods() {
		if !slices.Contains(sendNothing, method.Name) && !regexp.MustCompile(`\bc\.`+method.Name+`\(`).Match(tests) {
			t.Errorf("no test calls %s behind a proxy", method.Name)
		}
	}
}

func (r *rig) behindProxy(node string) (*proxy.Proxy, *client.Client) {
	r.t.Helper()
	var config *tls.Config
	var root string
	if r.login != nil {
		roots, err := secret.ReadPool(r.Admin.CA)
		must(r.t, err)
		root, err = secret.Read(r.login[len(r.login)-1])
		must(r.t, err)
		config = &tls.Config{RootCAs: roots}
	}
	p := proxy.Start(r.t, node, config, root)
	c, err := client.New(client.Config{Addresses: []string{p.Address}, FixedAddresses: true})
	must(r.t, err)
	r.t.Cleanup(func() { _ = c.Close() })
	return p, c
}

// wantTruth takes what a change heard, and whether its answer and the cluster show that it took effect.
func (r *rig) wantTruth(call string, heard error, answerShows, clusterShows bool) {
	r.t.Helper()
	if !clusterShows || !errors.Is(heard, client.ErrUnknown) && (heard != nil || !answerShows) {
		r.t.Fatalf("%s heard %v. Its answer shows it: %v. The cluster does: %v", call, heard, answerShows, clusterShows)
	}
}

func (r *rig) wantAnswer(call string, err error, isRight bool) {
	r.t.Helper()
	if err != nil || !isRight {
		r.t.Fatalf("%s heard %v. Its answer is right: %v", call, err, isRight)
	}
}

// repeated is for a call that the client does not always repeat by itself.
func repeated[T any](call func() (T, error)) (T, error) {
	answer, err := call()
	if errors.Is(err, client.ErrUnknown) {
		return call()
	}
	return answer, err
}

func TestNoAnswerOfAProxyMisleadsAReadALeaseOrABackup(t *testing.T) {
	t.Parallel()
	for i, fault := range proxy.Faults() {
		t.Run(fmt.Sprint("fault ", i), func(t *testing.T) {
			r := start(t, local.Config{Nodes: 2, Replicas: 1, Shards: 1, TLS: true})
			r.publish("published")
			r.write(r.createTable("t"), 1, 1)
			r.createCredential("only")
			for _, acted := range []bool{false, true} {
				p, c := r.behindProxy(r.addresses[1])
				p.Answer(fault, acted)
				r.readBehind(p, c)
				r.leaseBehind(p, c, fmt.Sprint("acted-", acted))
				r.backUpBehind(p, c)
				must(t, c.Close())
			}
		})
	}
}

func (r *rig) readBehind(p *proxy.Proxy, c *client.Client) {
	ctx, request := r.ctx, &tampv1.ListFilesRequest{Table: "t"}
	id, err := c.ClusterID(ctx)
	r.wantAnswer("ClusterID", err, id == r.Genesis.GetClusterId() || id == 0)
	for name, call := range map[string]func() (*tampv1.NodeStatus, error){
		"Status":         func() (*tampv1.NodeStatus, error) { return c.Status(ctx) },
		"UnprovenStatus": func() (*tampv1.NodeStatus, error) { return c.UnprovenStatus(ctx) },
		"NodeStatus":     func() (*tampv1.NodeStatus, error) { return c.NodeStatus(ctx, p.Address) },
	} {
		state, err := call()
		r.wantAnswer(name, err, state.GetGenesis().GetClusterId() == r.Genesis.GetClusterId())
	}
	overview, err := repeated(func() (*tampv1.ClusterStatus, error) { return c.Overview(ctx, p.Address, "") })
	r.wantAnswer("Overview", err, len(overview.GetShards()) == 1)
	schema, err := c.GetSchema(ctx, "published")
	r.wantAnswer("GetSchema", err, schema.SizeVT() > 0)
	edition, err := c.BeginEdition(ctx, "published")
	r.wantAnswer("BeginEdition", err, edition.GetNumber() > 0)
	sequence, err := c.Sequence(ctx, "t", "p")
	r.wantAnswer("Sequence", err, sequence == 1)
	listing, err := c.Follow(request).Current(ctx)
	r.wantAnswer("Follow", err, len(listing.GetRuns()) == 1)
	tables, err := c.FollowTables("t", 0).Current(ctx)
	r.wantAnswer("FollowTables", err, err == nil && tables.Len() == 1)
	runs := 0
	err = c.ListParts(ctx, request, func(part *tampv1.Listing) error { runs += len(part.GetRuns()); return nil })
	r.wantAnswer("ListParts", err, runs == 1)
	snapshot, err := c.Snapshot(ctx, request)
	r.wantAnswer("Snapshot", err, err == nil && len(snapshot.Runs) == 1)
	snapshot.Close()
	unknown, err := c.FindUnknown(ctx, listing.GetTable().GetId(), []string{listing.Runs[0].Files[0].Path})
	r.wantAnswer("FindUnknown", err, len(unknown) == 0)
	unknown, err = c.FindUnused(ctx, listing.GetTable().GetId(), []string{listing.Runs[0].Files[0].Path})
	r.wantAnswer("FindUnused", err, len(unknown) == 0)
	trace, err := c.TraceFile(ctx, listing.GetTable().GetSpec().GetName(), listing.Runs[0].Files[0].Path)
	r.wantAnswer("TraceFile", err, trace != nil && len(trace.Merges) == 0)
	trace, err = c.TraceFileFrom(ctx, &tampv1.TraceFileRequest{Table: listing.GetTable().GetSpec().GetName(), Path: listing.Runs[0].Files[0].Path, SkippedMerges: 1})
	r.wantAnswer("TraceFileFrom", err, trace != nil && !trace.Truncated)
	handedOver, err := c.ListHandedOver(ctx)
	r.wantAnswer("ListHandedOver", err, len(handedOver) == 0)
	credentials, err := c.ListDecidedCredentials(ctx)
	r.wantAnswer("ListDecidedCredentials", err, slices.ContainsFunc(credentials, func(each *tampv1.Credential) bool { return each.GetName() == "only" }))
}

func resultOf(lease *tampv1.Lease, rows uint64) *tampv1.CommitRequest {
	return &tampv1.CommitRequest{Token: lease.GetToken(), Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: lease.GetPrefix() + "0", Bytes: 1, Rows: rows}}}}}
}

// leaseBehind loses the verdict on each way to commit.
func (r *rig) leaseBehind(p *proxy.Proxy, c *client.Client, name string) {
	ctx, poll := r.ctx, &tampv1.PollRequest{Formats: []string{name}}
	table, err := r.Client.CreateTable(ctx, &tampv1.TableSpec{Name: name, Format: name, Policy: &tampv1.Policy{FanIn: 2}})
	must(r.t, err)
	ingests, err := c.BeginIngests(ctx, name)
	must(r.t, err)
	p.LosesVerdict.Store(true)
	parts := []client.FlushPart{{Ingest: ingests[0], Runs: resultOf(ingests[0].Lease.Lease, 1).Runs}}
	err = c.Flush(ctx, parts)
	r.wantAnswer("Flush", err, parts[0].Version == table.GetVersion()+1)
	p.LosesVerdict.Store(true)
	pipeline := c.NewPipeline(ctx)
	pipeline.Start(parts[0], func(version uint64, err error) { r.wantAnswer("Pipeline", err, version == parts[0].Version) })
	pipeline.Wait(0)

	ingest, err := c.BeginIngestWith(ctx, name)
	must(r.t, err)
	defer ingest.Close()
	verdict, err := c.Renew(ctx, &tampv1.RenewRequest{Token: ingest.GetToken()})
	r.wantAnswer("Renew", err, verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_RENEWED)
	p.LosesVerdict.Store(true)
	commit := &tampv1.Call{Request: &tampv1.Call_Commit{Commit: resultOf(ingest.Lease.Lease, 1)}}
	verdict, err = c.Commit(ctx, commit.GetCommit())
	r.wantAnswer("Commit", err, verdict.GetVersion() == table.GetVersion()+2)
	answer, err := c.Do(ctx, commit)
	r.wantAnswer("Do", err, answer.GetVerdict().GetVersion() == verdict.GetVersion())
	answers := make(chan *tampv1.Answer, 1)
	c.Send(func(_ *tampv1.Call, answer *tampv1.Answer) { answers <- answer }, commit)
	r.wantAnswer("Send", nil, (<-answers).GetVerdict().GetVersion() == verdict.GetVersion())

	job := r.pollJob(c, name)
	_, err = c.Release(ctx, &tampv1.ReleaseRequest{Token: job.GetToken(), Cause: tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK})
	must(r.t, err)
	settled, settle := context.WithCancelCause(ctx)
	defer settle(nil)
	slot := c.NewSlot(poll, func(_ *client.Lease, _ uint64, err error) { settle(err) })
	again, err := slot.Next(ctx)
	must(r.t, err)
	p.LosesVerdict.Store(true)
	_, _ = slot.Commit(settled, resultOf(again.Lease, 2)) // No further job comes.
	must(r.t, slot.Close(ctx))
	after, err := r.Client.GetTable(ctx, name)
	r.wantAnswer("a slot's result", err, errors.Is(context.Cause(settled), context.Canceled) && after.GetVersion() == table.GetVersion()+3 && after.GetRows() == 2)
}

func TestNoAnswerOfAProxyMisleadsAnImportOrARestore(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, oneNode)
		p, c := r.behindProxy(r.addresses[0])
		lie(p)
		r.importBehind(c, "t")
	})
}

func (r *rig) importBehind(c *client.Client, name string) {
	ctx := r.ctx
	_, heard := c.CreateTableToImport(ctx, &tampv1.TableSpec{Name: name, Format: "f"}, "all")
	table, err := r.Client.GetTable(ctx, name)
	r.wantTruth("CreateTableToImport", heard, true, err == nil && table.GetImporting())
	runs := []*tampv1.Run{{Files: []*tampv1.File{{Path: "old/" + name, Bytes: 1, Rows: 1}}}}
	must(r.t, errorOf(r.Client.Import(ctx, &tampv1.ImportRequest{Table: name, Id: table.GetId(), Name: "all", Runs: runs})))
	r.tamp("resume", name)
	r.tamp("table", "drop", name, "--yes")
	var unneeded []*tampv1.Unneeded
	r.await("an unneeded object", func() bool {
		held, err := r.Client.HeldBackups(ctx)
		must(r.t, err)
		for _, id := range held.GetIds() {
			must(r.t, r.Client.DeleteBackup(ctx, &tampv1.DeleteBackupRequest{Id: id}))
		}
		unneeded, err = c.ListUnneeded(ctx, name)
		must(r.t, err)
		return len(unneeded) > 0
	})
	heard = c.ReleaseUnneeded(ctx, unneeded[0])
	unneeded, err = c.ListUnneeded(ctx, name)
	r.wantTruth("ReleaseUnneeded", heard, true, err == nil && len(unneeded) == 0)

	table, err = r.Client.CreateTable(ctx, &tampv1.TableSpec{Name: name, Format: "f", Restoring: "a backup"})
	must(r.t, err)
	heard = c.DropRestoringTable(ctx, table)
	tables, err := c.ListTables(ctx, name)
	r.wantTruth("DropRestoringTable", heard, true, err == nil && len(tables) == 0)

	table, err = r.Client.CreateTable(ctx, &tampv1.TableSpec{Name: name, Format: "f"})
	must(r.t, err)
	_, err = r.Client.Import(ctx, &tampv1.ImportRequest{Table: name, Id: table.GetId(), OffsetsInDoubt: true})
	must(r.t, err)
	doubted, err := r.Client.GetTable(ctx, name)
	must(r.t, err)
	offsets, err := c.OffsetsInDoubt(ctx, "log", name)
	if offset, listed := offsets[name]; err != nil || !listed || offset != 0 {
		r.t.Errorf("the offsets in doubt are %v: %v", offsets, err)
	}
	heard = c.TrustOffsets(ctx, "", name)
	table, err = r.Client.GetTable(ctx, name)
	r.wantTruth("TrustOffsets", heard, true, err == nil && doubted.GetOffsetsInDoubt() && !table.GetOffsetsInDoubt())
	must(r.t, r.Client.DropTable(ctx, name, table.GetId()))

	deletion, err := r.Client.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: r.createTable(name), Keys: []*tampv1.KeyRange{{MinKey: []byte{}}}})
	must(r.t, err)
	ended, err := c.WaitForDeletion(ctx, name, deletion, nil)
	r.wantAnswer("WaitForDeletion", err, ended.GetRequest() == deletion.GetRequest())
}

func (r *rig) backUpBehind(p *proxy.Proxy, c *client.Client) {
	id, err := c.CreateBackup(r.ctx)
	find := func() *tampv1.Backup {
		held, err := c.HeldBackups(r.ctx)
		must(r.t, err)
		return append(slices.DeleteFunc(held.GetBackups(), func(b *tampv1.Backup) bool { return b.GetId() != id }), nil)[0]
	}
	r.wantAnswer("CreateBackup", err, find() != nil)
	heard := c.KeepBackup(r.ctx, &tampv1.KeepBackupRequest{Id: id, Uses: &tampv1.BackupUses{Clones: []uint64{7}}})
	r.wantTruth("KeepBackup", heard, true, len(find().GetUses().GetClones()) == 1)
	heard = c.DeleteBackup(r.ctx, &tampv1.DeleteBackupRequest{Id: id, Cloned: true})
	r.wantTruth("DeleteBackup", heard, true, find() == nil)
	p.RepeatAll()
	r.wantRows("t", 1)
}

// eachCostlyFault is for changes that need a cluster each. One fault stands for all that the client takes for silence.
func eachCostlyFault(t *testing.T, test func(t *testing.T, lie func(*proxy.Proxy))) {
	t.Parallel()
	for name, fault := range map[string]proxy.Fault{"reset": proxy.Faults()[0], "denial": proxy.Status(codes.PermissionDenied)} {
		t.Run(name, func(t *testing.T) { test(t, func(p *proxy.Proxy) { p.Answer(fault, true) }) })
	}
}

func TestNoAnswerOfAProxyMisleadsATakeoverOrASalvage(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, oneNode)
		r.write(r.createTable("t"), 1, 1)
		image := r.restartUnshipped()
		r.write("t", 2, 2)
		r.tamp("table", "alter", "t", "--fan-in", "3") // A salvage may name this each time.
		r.createTable("lost")
		uploads, own := r.store.files(), r.takeDisks()
		r.win(image, func() {})
		r.boot(own)
		r.awaitPhase(chainstate.Lost, chainstate.Halted)
		p, c := r.behindProxy(r.addresses[0])
		p.RepeatAll()
		forecast, err := c.ForecastTakeover(r.ctx, p.Address, nil)
		r.wantAnswer("ForecastTakeover", err, len(forecast.GetShards()) == 1 && forecast.Shards[0].Adopts)
		check, err := c.CheckStore(r.ctx, p.Address, &tampv1.CheckStoreRequest{Store: r.store.location()})
		r.wantAnswer("CheckStore", err, check.GetFiles() > 0 && check.MissingFiles == 0)
		if _, err := c.CheckRestore(r.ctx, p.Address, &tampv1.CheckRestoreRequest{}); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			t.Errorf("CheckRestore on a member gave %v", err)
		}
		p, c = r.behindProxy(r.addresses[0])
		lie(p)
		taken, heard := c.Takeover(r.ctx, &tampv1.TakeoverRequest{AcceptDataLoss: true}, nil)
		r.wantOutput("No shard that has a leader needs", takeover()...)
		r.wantTruth("Takeover", heard, len(taken.GetShards()) == 1, true)
		salvaged, heard := c.Salvage(r.ctx, &tampv1.SalvageRequest{})
		r.wantTruth("Salvage", heard, len(salvaged.GetTables()) == 1, r.sequence("t") == 2)
		r.tamp("resume", "--all", "--deleting")
		left, heard := c.CountEarlierUploads(r.ctx, &tampv1.EarlierUploadsRequest{Remove: true})
		r.wantTruth("CountEarlierUploads", heard, left.GetObjects() == 0, len(r.store.files()) == len(uploads))
		r.write("t", 3, 3)
		p.RepeatAll()
		r.wantRows("t", 3)
	})
}

func TestNoAnswerOfAProxyMisleadsAnOverride(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, threeNodes)
		r.write(r.createTable("t"), 1, 1)
		r.createCredential("good")
		r.leaveBehind(0)
		r.loseMembers(0)
		r.await("the override", func() bool {
			p, c := r.behindProxy(r.Nodes[1].Address)
			lie(p)
			_, heard := c.OverrideWith(r.ctx, p.Address, &tampv1.OverrideRequest{})
			r.wantTruth("OverrideWith", heard, true, true)
			_, _ = c.Override(r.ctx, p.Address) // This one reaches the node, which may not be ready for it.
			state, err := c.NodeStatus(r.ctx, p.Address)
			must(t, errors.Join(err, c.Close()))
			return state.GetReady()
		})
		r.tamp(takeover()...)
		r.wantRows("t", 1)
		p, c := r.behindProxy(r.addresses[0])
		credentials, err := c.ListDecidedCredentials(r.ctx)
		must(t, err)
		r.wantCredential("good", "suspended")
		lie(p)
		r.wantTruth("ResumeCredential", c.ResumeCredential(r.ctx, credentials[0]), true, true)
		r.wantCredential("good", "working")
	})
}

func TestNoAnswerOfAProxyEndsAnOfferOfChecks(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, oneNode)
		p, c := r.behindProxy(r.addresses[0])
		lie(p)
		offering, end := context.WithCancel(r.ctx)
		defer end()
		go c.CheckOutputs(offering, 1, func(context.Context, *tampv1.Check) (int64, uint32, error) {
			end()
			return 0, 0, context.Canceled
		})
		must(t, errorOf(r.Client.CreateTable(r.ctx, &tampv1.TableSpec{Name: "t", Format: "f", Policy: &tampv1.Policy{OwnPlanner: new(true)}})))
		ingest, err := r.Client.BeginIngest(r.ctx, "t")
		must(t, err)
		defer ingest.Close()
		lease, large := ingest.Lease.Lease, make([]byte, 300<<10)
		r.await("a check", func() bool {
			result := resultOf(lease, 1)
			if job := lease.GetJob(); job != nil {
				result.InputsHash = job.InputsHash()
			}
			file := result.Runs[0].Files[0]
			file.Bytes, file.Checksum = uint64(len(large)), new(crc32.Checksum(large, crc32.MakeTable(crc32.Castagnoli)))
			r.store.put(contents{file.Path: large})
			must(t, errorOf(r.Client.Commit(r.ctx, result)))
			listing, err := r.Client.List(r.ctx, &tampv1.ListFilesRequest{Table: "t"})
			must(t, errors.Join(err, errorOf(r.Client.SubmitJob(r.ctx, "t", listing.GetRuns()...))))
			lease = r.pollJob(r.Client, "f")
			return offering.Err() != nil
		})
	})
}

func TestNoAnswerOfAProxyEndsAnOfferOfLooks(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, oneNode)
		r.write(r.createTable("t"), 1, 1)
		r.awaitShipped()
		p, c := r.behindProxy(r.addresses[0])
		lie(p)
		r.store.down.Store(true)
		r.awaitEndOfStoreLease()
		offering, end := context.WithCancel(r.ctx)
		defer end()
		go c.CheckOutputsAndLook(offering, 1, func(context.Context, *tampv1.Check) (int64, uint32, error) { return 0, 0, context.Canceled }, r.store.Look)
		r.await("a listing", func() bool { status, _ := r.get("/v1/tables/t"); return status == http.StatusOK })
	})
}

func (r *rig) pollJob(c *client.Client, format string) *tampv1.Lease {
	for {
		job, err := c.Poll(r.ctx, &tampv1.PollRequest{Formats: []string{format}})
		if must(r.t, err); job != nil {
			return job
		}
	}
}

func TestNoAnswerOfAProxyMisleadsAnInit(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := &rig{operator: operator{t: t, ctx: t.Context()}}
		p, c := r.behindProxy(r.spare().addresses[0])
		lie(p)
		_, heard := c.Init(r.ctx, client.InitOptions{})
		state, err := c.NodeStatus(r.ctx, p.Address)
		r.wantTruth("Init", heard, true, err == nil && state.GetGenesis() != nil)
		genesis, err := c.Init(r.ctx, client.InitOptions{})
		r.wantAnswer("its repeat", err, genesis.GetClusterId() == state.GetGenesis().GetClusterId())
	})
}

func TestNoAnswerOfAProxyMisleadsAnUpgradeOrAChangeOfMembers(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, local.Config{Nodes: 3, Init: initAtLastLevel(t)})
		var spares []string
		for range 3 {
			spare, err := r.AddSpare()
			must(t, err)
			must(t, spare.Start(r.ctx))
			spares = append(spares, spare.Address)
		}
		// A node's own refusal, as while seats move, is lost too.
		change := func(call string, send func(c *client.Client) error, shows func(*tampv1.NodeStatus) bool) {
			r.await(call, func() bool {
				p, c := r.behindProxy(r.addresses[0])
				lie(p)
				r.wantTruth(call, send(c), true, true)
				state, err := r.Client.Status(r.ctx)
				must(t, errors.Join(err, c.Close()))
				return shows(state)
			})
		}
		change("FinishUpgrade", func(c *client.Client) error { return errorOf(c.FinishUpgrade(r.ctx)) },
			func(s *tampv1.NodeStatus) bool { return s.GetStoredLevel() == wire.ReleaseLevel })
		change("CreateLimitedCredential", func(c *client.Client) error {
			return c.CreateLimitedCredential(r.ctx, "scoped", tampv1.Role_ROLE_READER, "t", client.NewSecret())
		}, func(*tampv1.NodeStatus) bool {
			listed, err := r.Client.ListCredentials(r.ctx)
			return err == nil && len(listed) == 1
		})
		change("ConfigureWith", func(c *client.Client) error {
			seen, err := r.Client.Configure(r.ctx, nil)
			must(t, err)
			return errorOf(c.ConfigureWith(r.ctx, &tampv1.Settings{DeleteDelayMs: 7, Revision: seen.GetRevision()}, client.MoveOptions{}))
		}, func(s *tampv1.NodeStatus) bool { return s.GetSettings().GetDeleteDelayMs() == 7 })
		change("AddNodes", func(c *client.Client) error { return errorOf(c.AddNodes(r.ctx, spares...)) },
			func(s *tampv1.NodeStatus) bool { return len(s.GetPlacement().GetMembers()) == 6 })
		change("RemoveNodes", func(c *client.Client) error { return errorOf(c.RemoveNodes(r.ctx, "n3")) },
			func(s *tampv1.NodeStatus) bool {
				return s.GetPlacement().Member(3).GetState() != tampv1.MemberState_MEMBER_STATE_ACTIVE
			})
		change("AddReplicas", func(c *client.Client) error { return errorOf(c.AddReplicas(r.ctx, 5)) },
			func(s *tampv1.NodeStatus) bool { return s.GetPlacement().ReplicasWanted() == 5 })
	})
}

func errorOf[T any](_ T, err error) error { return err }

func initAtLastLevel(t *testing.T) func(context.Context, *local.Cluster) error {
	return func(ctx context.Context, cluster *local.Cluster) (err error) {
		genesis := &tampv1.Genesis{ClusterId: 7, Incarnation: 1, IncarnationPerShard: true, Shards: 1, Replicas: 3, Level: wire.ReleaseLevel - 1, Settings: cluster.Settings}
		for i, node := range cluster.Nodes {
			genesis.Members = append(genesis.Members, &tampv1.Member{Id: uint64(i + 1), Name: node.Name, Address: node.Address})
		}
		for _, member := range genesis.Members {
			err = errors.Join(err, errorOf(servertest.Dial(t, member.Address).Init(ctx, &tampv1.InitRequest{Genesis: genesis, Id: member.Id})))
		}
		return err
	}
}

func TestNoAnswerOfAProxyMisleadsTheResumingOfDroppedTables(t *testing.T) {
	eachCostlyFault(t, func(t *testing.T, lie func(*proxy.Proxy)) {
		r := start(t, oneNode)
		backup := r.tamp("backup", "create")
		r.write(r.createTable("t"), 1, 1)
		r.goBackTo(backup)
		r.await("status to count the table", func() bool { return r.totals().GetPausedDroppedTables() == 1 })
		p, c := r.behindProxy(r.addresses[0])
		lie(p)
		_, err := c.ResumeDropped(r.ctx, "")
		if err != nil { // The proxy lies once, and a repeat is safe.
			_, err = c.ResumeDropped(r.ctx, "")
		}
		left, leftErr := r.Client.ResumeDropped(r.ctx, "")
		r.wantAnswer("ResumeDropped", errors.Join(err, leftErr), left == 0)
	})
}
