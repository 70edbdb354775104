package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/check"
	"github.com/quarrystone/tamp/internal/secret"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In a secured run each client has the least role that it needs, and the lab keeps making and revoking credentials.

const (
	// A revoked credential may work this long at a node that nothing disturbs. The documents say about 250 ms.
	revocationBound = time.Second
	// It may work this long at a node that is cut off.
	cutOffRevocationBound = 10*time.Second + revocationBound
)

// logins are those of a run's clients. All are zero in an open cluster.
type logins struct {
	Root, Reader local.Login
	// Of each pair, the second is limited to the run's tables.
	Writers, Workers [2]local.Login
}

func (l logins) secured() bool { return l.Root.Credential != "" }

func (r *run) makeLogins(ctx context.Context) error {
	all := &r.plan.Logins
	if !all.secured() {
		return nil
	}
	var err error
	add := func(login *local.Login, name string, role tampv1.Role, tables string) {
		if err == nil {
			*login, err = r.makeLogin(ctx, name, role, tables)
		}
	}
	add(&all.Reader, "reader", tampv1.Role_ROLE_READER, r.plan.Name)
	add(&all.Writers[0], "writer", tampv1.Role_ROLE_WRITER, "")
	add(&all.Writers[1], "limited-writer", tampv1.Role_ROLE_WRITER, r.plan.Name)
	add(&all.Workers[0], "worker", tampv1.Role_ROLE_WORKER, "")
	add(&all.Workers[1], "limited-worker", tampv1.Role_ROLE_WORKER, r.plan.Name)
	return err
}

func (r *run) credentialName(name string) string { return r.plan.Name + "-" + name }

func (r *run) makeLogin(ctx context.Context, name string, role tampv1.Role, tables string) (local.Login, error) {
	login, text := local.Login{Credential: filepath.Join(r.dir, "logs", name+".credential"), CA: r.plan.Logins.Root.CA}, client.NewSecret()
	if err := secret.WritePrivate(login.Credential, []byte(text+"\n")); err != nil {
		return login, err
	}
	return login, r.operator.CreateLimitedCredential(ctx, r.credentialName(name), role, tables, text)
}

// resumeCredentials follows an override. It is sure of every name, so a revocation must outlast it by itself.
func (r *run) resumeCredentials(ctx context.Context) error {
	if !r.plan.Logins.secured() {
		return nil
	}
	listed, err := r.operator.ListCredentials(ctx)
	for _, credential := range listed {
		if credential.GetSuspended() && !credential.GetRevoked() {
			err = errors.Join(err, r.operator.ResumeCredential(ctx, credential))
		}
	}
	return err
}

// A credentialDrill is the part of a run's facts that is about credentials.
type credentialDrill struct {
	// Revocations were acknowledged, and Denials are calls outside a credential's rights that were denied.
	Revocations, Denials int
	// Accepted holds, for calls that a revoked credential still made, the time from the revocation to the call.
	Accepted []check.Wait
}

// drillCredentials makes one limited reader after another, and revokes it. Each goes on asking every node, with
// the connection that it had, for longer than any node may take to notice.
func (r *run) drillCredentials(ctx, loading context.Context) error {
	var askers sync.WaitGroup
	defer askers.Wait()
	for n := 0; sleep(loading, 2*time.Second); n++ {
		name := fmt.Sprint("drill", n)
		login, err := r.makeLogin(ctx, name, tampv1.Role_ROLE_READER, r.plan.tableName(0))
		if err != nil {
			r.sayf("making a credential: %v", err)
			continue
		}
		asking, stop := context.WithCancel(loading)
		revoked := new(revocation)
		for _, address := range r.plan.Addresses {
			askers.Go(func() { r.keepAsking(asking, login, address, revoked) })
		}
		sleep(loading, time.Second)
		err = await(ctx, patience, 100*time.Millisecond, 0, "credential not revoked", func(ctx context.Context) error {
			return r.operator.RevokeCredential(ctx, r.credentialName(name))
		})
		if err != nil {
			stop()
			return err
		}
		r.mu.Lock()
		revoked.at = time.Duration(r.history.now())
		r.facts.Credentials.Revocations++
		r.mu.Unlock()
		time.AfterFunc(2*cutOffRevocationBound, stop)
	}
	return nil
}

// A revocation was acknowledged at some time, or 0 if not yet. The run's lock guards it.
type revocation struct{ at time.Duration }

func (r *run) keepAsking(ctx context.Context, login local.Login, address string, revoked *revocation) {
	c, err := login.Dial(client.Config{Addresses: []string{address}, FixedAddresses: true})
	if err != nil {
		r.note(check.Violation{Rule: "credential not loaded", Text: err.Error()})
		return
	}
	defer c.Close()
	try := func(call func(context.Context) error) error {
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return call(limited)
	}
	forbidden := map[string]func(context.Context) error{
		"read another table": func(ctx context.Context) error {
			_, err := c.GetTable(ctx, r.plan.Name+"-"+curatedTable)
			return err
		},
		"begin an ingest": func(ctx context.Context) error {
			_, err := c.BeginIngest(ctx, r.plan.tableName(0))
			return err
		},
	}
	for sleep(ctx, 200*time.Millisecond) {
		sent := time.Duration(r.history.now())
		err := try(func(ctx context.Context) error {
			_, err := c.GetTable(ctx, r.plan.tableName(0))
			return err
		})
		if err != nil {
			continue
		}
		denials := 0
		for what, call := range forbidden {
			switch err := try(call); {
			case err == nil:
				r.note(check.Violation{Rule: "credential exceeded", Text: fmt.Sprintf("a reader of one table could %s, through %s", what, address)})
			case client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_DENIED):
				denials++
			}
		}
		r.mu.Lock()
		drill := &r.facts.Credentials
		drill.Denials += denials
		if revoked.at != 0 && revoked.at < sent {
			drill.Accepted = append(drill.Accepted, check.Wait{From: revoked.at, To: sent})
		}
		r.mu.Unlock()
	}
}

// lateRevocations returns the calls that a revoked credential made too long afterwards.
func (s *survey) lateRevocations(drill credentialDrill, timeBounds bool) (violations []check.Violation) {
	disturbsNodes := func(p period) bool {
		return p.effect == failover || p.effect == outage || p.effect == check.Effect_EFFECT_OVERLOAD
	}
	for _, wait := range drill.Accepted {
		bound := revocationBound
		if !timeBounds || s.during(span{wait.From, wait.To}, disturbsNodes) {
			bound = cutOffRevocationBound
		}
		if wait.Length() > bound {
			text := fmt.Sprintf("a credential that was revoked by %v still worked %v later", wait.From, wait.Length())
			violations = append(violations, check.Violation{Rule: "revoked credential accepted", Text: text, Wait: wait})
		}
	}
	return violations[:min(len(violations), maxFindings)]
}

// login returns a child's login. Every other writer and worker is limited to the run's tables.
func (c *child) login() local.Login {
	byRole := map[string]local.Login{roleWriter: c.Plan.Logins.Writers[c.Index%2], roleWorker: c.Plan.Logins.Workers[c.Index%2]}
	return cmp.Or(byRole[c.Role], c.Plan.Logins.Root)
}
