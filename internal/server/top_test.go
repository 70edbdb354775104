package server_test

import (
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// awaitTop returns the first answer that holds.
func awaitTop(t *testing.T, n *servertest.Node, req *tampv1.TopRequest, holds func(*tampv1.TopResponse) bool) *tampv1.TopResponse {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		answer, err := n.Top(t.Context(), req)
		if err == nil && holds(answer) {
			return answer
		}
		if time.Now().After(deadline) {
			t.Fatalf("top gives %v, %v", answer, err)
		}
	}
}

func TestTopCountsCommitsJobsAndRequestsOnce(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, 1, 2, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	addJobs(t, n, "busy", "f", 5)
	addJobs(t, n, `calm"`, "g", 1)
	lease, err := n.Poll(t.Context(), &tampv1.PollRequest{Formats: []string{"f"}, WaitMs: 60_000})
	check(t, err)
	time.Sleep(50 * time.Millisecond)
	_, err = n.Renew(t.Context(), &tampv1.RenewRequest{Token: lease.Token})
	check(t, err)
	running, err := n.Top(t.Context(), &tampv1.TopRequest{Sort: "workers", Limit: 1})
	if err != nil || len(running.Tables) != 1 || running.Tables[0].Load.BusySlots <= 0 || running.Tables[0].Load.BusySlots > 1 {
		t.Errorf("while a job runs, top gives %v, %v", running, err)
	}
	result := &tampv1.CommitRequest{Token: lease.Token, InputsHash: lease.Job.InputsHash(), Runs: []*tampv1.Run{{Files: []*tampv1.File{{Path: lease.Prefix + "out", Bytes: 7, Rows: 2}}}}}
	for range 2 {
		_, err = n.Commit(t.Context(), result)
		check(t, err)
	}

	answer, err := n.Top(t.Context(), &tampv1.TopRequest{})
	check(t, err)
	busy := answer.Tables[0]
	l, seconds := busy.Load, max(1, float64(answer.Shards[busy.Shard].WindowMs)/1000)
	rates := []float64{l.CommitsPerSecond, l.IngestedBytesPerSecond, l.JobsPerSecond, l.MergedBytesPerSecond, l.UploadWritesPerSecond, l.MergeWritesPerSecond, l.ReadsPerSecond}
	for i, want := range []float64{1, 10, 1, 7, 10, 1, 3} {
		if math.Abs(rates[i]*seconds-want) > 1e-6 {
			t.Errorf("figure %d comes to %v, and not %v", i, rates[i]*seconds, want)
		}
	}
	if len(answer.Tables) != 2 || busy.Name != "busy" || busy.Depth != 2 || busy.DepthIsLowerBound || busy.Files != 9 {
		t.Errorf("got %v", answer)
	}
	expect(t, n, http.StatusOK, `table="calm\""} 2`, "GET", "/metrics", "")
	expect(t, n, http.StatusBadRequest, "cannot sort by", "GET", "/v1/top?sort=size", "")

	_, err = n.DropTable(t.Context(), &tampv1.DropTableRequest{Table: "busy", Id: busy.Id})
	check(t, err)
	awaitTop(t, n, &tampv1.TopRequest{}, func(a *tampv1.TopResponse) bool { return a.Tables[0].Dropped })
}

func TestTopGoesOnWithoutAMemberAndSaysSo(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 3, 3, nil)
	nodes[2].Stop()
	awaitTop(t, nodes[0], &tampv1.TopRequest{}, func(a *tampv1.TopResponse) bool {
		notes := strings.Join(a.Notes, "\n")
		return len(a.Shards) == 3 && strings.Contains(notes, "n3 gave no figures") && strings.Contains(notes, "cover less than a minute")
	})
}

func TestTopShowsATeamOnlyItsOwnTables(t *testing.T) {
	t.Parallel()
	s := startSecured(t, 3, client.InitOptions{})
	s.createLimited("team", tampv1.Role_ROLE_READER, "ours/")
	for _, table := range []string{"ours/a", "secret/a", "secret/b", "secret/c"} {
		_, err := s.root.CreateTable(t.Context(), &tampv1.TableSpec{Name: table, Format: "f"})
		check(t, err)
	}
	n := tampv1.NewTampClient(s.dial(0, withTLS(s.tls)))
	// A change of leader forgets the counts, so this writes until all four are listed.
	for deadline, listed := time.Now().Add(30*time.Second), 0; listed < 4; {
		for _, table := range []string{"ours/a", "secret/a", "secret/b", "secret/c"} {
			ingest, err := s.root.BeginIngest(t.Context(), table)
			check(t, err)
			_, err = ingest.Commit(t.Context(), &tampv1.Run{Files: []*tampv1.File{{Path: ingest.Path("0"), Bytes: 1, Rows: 1}}})
			check(t, err)
		}
		all, err := n.Top(s.as("admin"), &tampv1.TopRequest{})
		if listed = len(all.GetTables()); time.Now().After(deadline) {
			t.Fatalf("an admin sees %v, %v", all, err)
		}
	}
	for _, req := range []*tampv1.TopRequest{{}, {Prefix: "o"}, {Local: true}} {
		answer, err := n.Top(s.as("team"), req)
		check(t, err)
		var sum float64
		for _, table := range answer.Tables {
			sum += table.Load.CommitsPerSecond
		}
		if strings.Contains(answer.String(), "secret") || answer.Coordinators != nil || answer.Total.CommitsPerSecond != sum || answer.Prefix != "ours/" {
			t.Errorf("for %v the team sees %v", req, answer)
		}
	}
	for path, want := range map[string]int{"/v1/top": 200, "/v1/top?local=true": 200, "/v1/top?prefix=secret/": 403, "/metrics": 403} {
		if code, body := s.browse("team", "GET", path); code != want || strings.Contains(body, "secret/a") {
			t.Errorf("%s gives %d: %s", path, code, body)
		}
	}
}
