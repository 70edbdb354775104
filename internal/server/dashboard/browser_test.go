//go:build interop

package dashboard_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/secret"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// markup would make an element of the class "planted" if it were parsed, and would change a URL if it were not escaped.
func markup(label string) string { return label + `"'><b class=planted>/?#&%41+:x</b>` }

func create(t *testing.T, n tampv1.TampClient, table, format string) {
	t.Helper()
	_, err := n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{
		Name: table, Format: format, Policy: &tampv1.Policy{FanIn: 4, FullRunBytes: 1 << 30},
	}})
	check(t, err)
}

// ingest adds a run of each size to a cell.
func ingest(t *testing.T, n tampv1.TampClient, table string, window int64, sizes ...uint64) {
	t.Helper()
	lease, err := n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: table})
	check(t, err)
	req := &tampv1.CommitRequest{Token: lease.Token}
	for i, size := range sizes {
		file := &tampv1.File{Path: fmt.Sprint(lease.Prefix, i), Bytes: size, Rows: 1, MinKey: []byte("a"), MaxKey: []byte("z")}
		req.Runs = append(req.Runs, &tampv1.Run{Partition: markup("partition"), Window: window, Files: []*tampv1.File{file}})
	}
	if verdict, err := n.Commit(t.Context(), req); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(verdict, err)
	}
}

func poll(ctx context.Context, n tampv1.TampClient, format string) (*tampv1.Lease, error) {
	return n.Poll(ctx, &tampv1.PollRequest{Formats: []string{format}, Worker: markup("worker"), Build: markup("build"), WaitMs: 60_000})
}

func (b *browser) wantClean() {
	b.t.Helper()
	if n := b.eval(`return document.querySelectorAll(".planted").length`); n != "0" {
		b.t.Errorf("%s labels became markup", n)
	}
	if entries := b.console(); len(entries) > 0 {
		b.t.Errorf("the console has %q", entries)
	}
}

func TestAnOperatorFindsWhyATableIsStuck(t *testing.T) {
	nodes := servertest.Start(t, 4, 3, 3, &tampv1.Settings{LeaseMs: 3_600_000})
	status, err := nodes[0].Status(t.Context(), &tampv1.StatusRequest{})
	check(t, err)
	// The page is served by the one member that has no replica of the table.
	table, format, outsider := markup("table"), markup("format"), uint64(1+2+3+4)
	replicas := status.Placement.Holders(rules.ShardOf(table, 3))
	for _, id := range replicas {
		outsider -= id
	}
	n := nodes[outsider-1]

	create(t, n, table, format)
	ingest(t, n, table, 0, 2<<30, 90<<20, 1<<20, 1<<20, 1<<20, 1<<20)
	lease, err := poll(t.Context(), n, format)
	check(t, err)
	_, err = n.Release(t.Context(), &tampv1.ReleaseRequest{Token: lease.Token, Cause: tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, Reason: markup("reason")})
	check(t, err)
	for window := range int64(40) {
		ingest(t, n, table, window+1, []uint64{3 << 30, 200 << 20, 9 << 20, 1 << 20}[window%3:]...)
	}
	paused, err := n.AlterTable(t.Context(), &tampv1.AlterTableRequest{Table: table, MergingPaused: new(true)})
	check(t, err)
	backlog := fmt.Sprint(paused.BacklogRuns, " runs")
	go func() {
		for t.Context().Err() == nil {
			_, _ = poll(t.Context(), n, format)
			time.Sleep(100 * time.Millisecond)
		}
	}()

	b := newBrowser(t)
	b.open("http://" + n.Address)
	b.await("#summary", "4 of 4 members up", "3 shards")
	b.await("#members .badge.tone-accent", "leads", "0", "1", "2")
	b.await("#plots .reading", backlog)
	b.await("#plots .note", "all paused, resting or with no worker")
	b.await("#summary", "1 warning")
	b.await("#alerts", "Merging is paused: 1 table of 1")
	b.await("#totals", "Write amplification1×")
	b.await("#workers", markup("worker"), markup("build"), format)
	b.await("#failing", table, markup("reason"), markup("worker"))
	b.await("#worst", table, "paused")
	b.screenshot("cluster")
	b.wantClean()

	// On a phone, the failing job's reason is on the screen.
	b.resize(400)
	b.await("#failing .prose", markup("reason"))
	if right := b.eval(`return Math.max(...[...document.querySelectorAll("#failing td")].map((td) => td.getBoundingClientRect().right)) <= 400`); right != "true" {
		t.Error("a failing job reaches past 400 px")
	}
	b.screenshot("phone")
	b.resize(1360)

	b.act("#worst a", "click", object{})
	b.await("#table h1", table)
	b.await("#table .notice .badge", "paused")
	b.await("#table", "41 cells", markup("partition"))
	got := b.eval(`return [...document.querySelector(".runs").children].map((run) => run.classList[1])`)
	if want := "full,waiting,waiting,waiting,free,free"; got != want {
		t.Errorf("the deepest cell is drawn as %s, want %s", got, want)
	}
	b.screenshot("table")
	b.act(".bands a:last-child", "click", object{})
	b.await("#table", "41 to 41")
	b.act("#search", "value", object{"text": table[:len(table)-2]})
	b.await("#found", table)
	b.wantClean()

	b.open("http://" + n.Address + "/#table=" + url.QueryEscape(markup("missing")))
	b.await("#table .notice", "there is no table", "<b class=planted>")
	b.console() // It has the 404s.

	b.act(".brand", "click", object{})
	nodes[replicas[0]-1].Stop()
	b.await("#summary", "3 of 4 members up")
	b.await("#members .badge", "down")
	b.await("#members .badge.tone-accent", "0", "1", "2")
	b.await("#plots .reading", backlog)
	b.screenshot("member-down")
	nodes[replicas[1]-1].Stop()
	b.await("#summary", "2 of 4 members up", "Not serving")
	b.await("#worst", "None is known.")
	b.screenshot("no-quorum")
	b.act("#search", "value", object{"text": "t"})
	b.await("#found .notice", "leader")
	b.open("http://" + n.Address + "/#table=" + url.QueryEscape(table))
	b.await("#table .notice .badge", "no leader")
	b.screenshot("no-quorum-table")
	n.Stop()
	b.await("#alerts", "This node gave no overview")
	b.await("#alerts a", nodes[replicas[2]-1].Address)
	b.screenshot("node-down")
}

func TestThePageParsesNoMarkup(t *testing.T) {
	b := newBrowser(t)
	b.open("http://" + servertest.Start(t, 1, 1, 1, nil)[0].Address)
	if got := b.eval(`try { document.body.innerHTML = "<b>"; } catch (error) { return error.name; }`); got != "TypeError" {
		t.Errorf("the policy let a string be parsed as markup: %s", got)
	}
}

func TestAReaderLogsInUntilRevoked(t *testing.T) {
	folder := access.Folder(t.TempDir())
	check(t, folder.Generate([]string{"127.0.0.1"}, nil))
	keys, err := access.LoadSecrets(folder.Node())
	check(t, err)
	n := servertest.Run(t, server.Config{Secrets: keys})
	roots, err := secret.ReadPool(folder.CA())
	check(t, err)
	rootSecret, err := secret.Read(folder.Root())
	check(t, err)
	credential, err := client.NewCredential(rootSecret, &tls.Config{RootCAs: roots})
	check(t, err)
	root, err := client.New(client.Config{Addresses: []string{n.Address}, Credential: credential})
	check(t, err)
	defer root.Close()
	_, err = root.Init(t.Context(), client.InitOptions{})
	check(t, err)
	check(t, admin.WaitReady(t.Context(), root, n.Address))
	password := client.NewSecret()
	check(t, root.CreateCredential(t.Context(), "on-call", tampv1.Role_ROLE_READER, password))

	b := newBrowser(t)
	signIn := func(text string) {
		b.await("#sign-in", "credential")
		b.act("#credential", "value", object{"text": text + enterKey})
	}
	b.open("https://" + n.Address)
	fleet := client.NewSecret()
	check(t, root.CreateCredential(t.Context(), "fleet", tampv1.Role_ROLE_WORKER, fleet))
	signIn(fleet)
	b.await("#refusal", "has the role worker")
	signIn(password)
	b.await("#summary", "1 of 1 member up")
	b.await("#failing", "None.")
	check(t, root.RevokeCredential(t.Context(), "on-call"))
	b.await("#summary", "No data")
	b.await("#refusal", "revoked")
	b.screenshot("revoked")

	// A team's reader finds only the team's tables.
	for _, name := range []string{"ours/events", "theirs/events"} {
		_, err := root.CreateTable(t.Context(), &tampv1.TableSpec{Name: name, Format: "f"})
		check(t, err)
	}
	password = client.NewSecret()
	check(t, root.CreateLimitedCredential(t.Context(), "team", tampv1.Role_ROLE_READER, "ours/", password))
	signIn(password)
	b.await("#summary", "only tables ours/*")
	b.await("#failing", "None.")
	b.act("#search", "value", object{"text": "events"})
	b.await("#found a", "ours/events")
	if page := b.eval(`return document.body.textContent`); strings.Contains(page, "theirs") {
		t.Errorf("the team sees %q", page)
	}
	b.eval(`location.hash = "table=theirs/events"`)
	b.await("#table .notice", "is limited to tables")
	b.act("#sign-out", "click", object{})
	b.await("#sign-in", "credential")
}
