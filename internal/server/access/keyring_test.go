package access

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/secret"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// cluster is a Source that can be cut off. Each secret is its credential's name.
type cluster struct {
	mu          sync.Mutex
	list, local *tampv1.CredentialList
	cutOff      bool
	reads       int
	revoked     []string
}

func (c *cluster) ListCredentials(context.Context, *tampv1.ListCredentialsRequest) (*tampv1.CredentialList, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reads++; c.cutOff {
		return nil, errors.New("no leader")
	}
	return c.list, nil
}

func (c *cluster) LocalCredentials(context.Context) *tampv1.CredentialList { return c.local }

func (c *cluster) FinishRevocation(_ context.Context, credential *tampv1.Credential) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revoked, c.list = append(c.revoked, credential.Name), listOf(c.list.Stamp+2, true)
}

func (c *cluster) set(cutOff bool, list *tampv1.CredentialList) (reads int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cutOff, c.list = cutOff, list
	return c.reads
}

func listOf(stamp uint64, revoked bool) *tampv1.CredentialList {
	return &tampv1.CredentialList{Stamp: stamp, Credentials: []*tampv1.Credential{
		{Name: "a", Role: tampv1.Role_ROLE_ADMIN, Digest: secret.Digest("a"), Revoked: revoked},
	}}
}

// withKeyring gives the test a function that makes a request, expects a result and leaves the request open.
func withKeyring(t *testing.T, c *cluster, test func(t *testing.T, enter func(string, rule, error) context.Context)) {
	synctest.Test(t, func(t *testing.T) {
		k := NewKeyring(onlyRoot("root"), c, slog.New(slog.DiscardHandler))
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { k.Run(ctx) })
		defer running.Wait()
		defer stop()
		synctest.Wait()
		test(t, func(text string, r rule, want error) context.Context {
			t.Helper()
			ctx, leave, err := k.admit(t.Context(), []string{"Bearer " + text}, r)
			if !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", text, err, want)
			}
			if err == nil {
				t.Cleanup(leave)
			}
			return ctx
		})
	})
}

func TestChecksCostNoReadAndStrangersShareOne(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		var strangers sync.WaitGroup
		for range 1000 {
			enter("a", admins, nil)
			strangers.Go(func() { enter("b", admins, errUnknownSecret) })
		}
		strangers.Wait()
		if reads := c.set(false, c.list); reads != 2 {
			t.Errorf("made %d reads, want the first and one more", reads)
		}
	})
}

func TestANodeThatIsCutOffStopsTrustingItsList(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		session, status, root := enter("a", admins, nil), enter("a", inOutage, nil), enter("root", admins, nil)
		c.set(true, nil)
		time.Sleep(maxListAge - time.Second)
		enter("a", admins, nil)
		// It may be new, so its holder must try elsewhere, not give up.
		enter("b", admins, errUnconfirmed)

		time.Sleep(time.Second)
		synctest.Wait()
		if !errors.Is(context.Cause(session), errUnconfirmed) || status.Err() != nil {
			t.Errorf("the session: %v; the status: %v", context.Cause(session), status.Err())
		}
		enter("a", admins, errUnconfirmed)
		enter("a", inOutage, nil)
		enter("root", admins, nil)

		c.set(false, listOf(1, false))
		session = enter("a", admins, nil)
		c.set(false, listOf(2, true))
		time.Sleep(refreshEvery + minRefreshGap)
		if !errors.Is(context.Cause(session), errRevoked) || !errors.Is(context.Cause(status), errRevoked) || root.Err() != nil {
			t.Errorf("after the revocation: %v; %v; %v", context.Cause(session), context.Cause(status), root.Err())
		}
		enter("a", inOutage, errRevoked)
	})
}

func TestAnOldReplicaShowsStatusButRevivesNoCredential(t *testing.T) {
	c := &cluster{cutOff: true, local: listOf(1, false)}
	withKeyring(t, c, func(_ *testing.T, enter func(string, rule, error) context.Context) {
		enter("a", inOutage, nil)
		enter("a", admins, errUnconfirmed)
		c.set(false, listOf(2, true))
		enter("a", admins, errRevoked)
		c.set(true, nil)
		time.Sleep(2 * maxListAge)
		enter("a", inOutage, errRevoked)
	})
}

func TestACredentialThatIsLostFromHistoryEnds(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		session := enter("a", admins, nil)
		c.set(false, &tampv1.CredentialList{})
		time.Sleep(refreshEvery + minRefreshGap)
		if enter("a", admins, errUnknownSecret); session.Err() == nil {
			t.Error("its session goes on")
		}
	})
}

func TestCopiesKeepACredentialWorkingAndDenyNoneThatTheyLack(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		session := enter("a", admins, nil)
		c.set(false, &tampv1.CredentialList{FromCopies: true, Credentials: listOf(0, false).Credentials})
		time.Sleep(2 * maxListAge)
		if enter("a", admins, nil); session.Err() != nil {
			t.Errorf("the session ended: %v", context.Cause(session))
		}
		enter("b", admins, errUnconfirmed)

		// These shards could not revoke it, so it must not work.
		c.set(false, &tampv1.CredentialList{FromCopies: true})
		time.Sleep(refreshEvery + minRefreshGap)
		if enter("a", admins, errUnconfirmed); !errors.Is(context.Cause(session), errUnconfirmed) {
			t.Errorf("the session: %v", context.Cause(session))
		}
		c.set(false, listOf(1, false))
		enter("a", admins, nil)
	})
}

func TestARevocationSeenInACopyIsNeverUndoneAndIsFinished(t *testing.T) {
	c := &cluster{list: &tampv1.CredentialList{FromCopies: true, Credentials: listOf(0, true).Credentials}}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		for _, list := range []*tampv1.CredentialList{{FromCopies: true}, {FromCopies: true, Credentials: listOf(0, false).Credentials}, listOf(1, false)} {
			c.set(false, list)
			for range 6 {
				time.Sleep(finishEvery / 2)
				enter("a", admins, errRevoked)
			}
		}
		c.set(true, nil)
		if !slices.Equal(c.revoked, []string{"a", "a"}) {
			t.Errorf("the copies and then shard 0 should each be told once, but it revoked %q", c.revoked)
		}
	})
}

func TestWhatHasNoRuleIsForAdmins(t *testing.T) {
	for role := range tampv1.Role_ROLE_ADMIN + 1 {
		caller := Caller{Role: role}
		for _, refusal := range []*tampv1.Refusal{caller.refusal(methodRules["/new"]), caller.refusal(pageRules["/new"]), caller.Refusal(&tampv1.Call{})} {
			if (refusal == nil) != (role == tampv1.Role_ROLE_ADMIN) {
				t.Errorf("%v: %v", role, refusal)
			}
		}
	}
}

func TestASuspendedCredentialWaitsAndIsNotRefused(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		session := enter("a", admins, nil)
		for _, stamp := range []uint64{2, 3} {
			suspended := listOf(stamp, false)
			suspended.Credentials[0].Suspended = true
			c.set(false, suspended)
			time.Sleep(refreshEvery + minRefreshGap)
			enter("a", admins, errSuspended)
			enter("a", inOutage, errSuspended)
		}
		if !errors.Is(context.Cause(session), errSuspended) {
			t.Errorf("the session: %v", context.Cause(session))
		}
		// It works as soon as its resuming has been acknowledged.
		c.set(false, listOf(4, false))
		enter("a", admins, nil)
	})
}

func TestOnlySoManyStrangersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := NewKeyring(onlyRoot("root"), &cluster{}, slog.New(slog.DiscardHandler))
		answered := make(chan error, 3000)
		for range cap(answered) {
			go func() {
				_, _, err := k.admit(t.Context(), []string{"Bearer b"}, admins)
				answered <- err
			}()
		}
		if synctest.Wait(); cap(answered)-len(answered) != maxStrangers {
			t.Errorf("%d wait", cap(answered)-len(answered))
		}
	})
}

func TestOldDisksRefuseNoCredentialForGood(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(_ *testing.T, enter func(string, rule, error) context.Context) {
		writing := methodRules[tampv1.Tamp_CreateTable_FullMethodName]
		enter("a", writing, nil)
		c.set(false, &tampv1.CredentialList{Stamp: 2, Lost: true})
		time.Sleep(2 * refreshEvery)
		enter("a", writing, errLost)
		enter("a", methodRules[tampv1.Tamp_Status_FullMethodName], errLost)
		c.set(false, listOf(1, false))
		enter("a", writing, nil)
	})
}

func TestAClusterThatHasLostAcceptsOnlyTheRootCredential(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		writing := methodRules[tampv1.Tamp_CreateTable_FullMethodName]
		open, lost := enter("a", writing, nil), listOf(1, false)
		lost.Lost = true
		c.set(false, lost)
		if time.Sleep(2 * refreshEvery); open.Err() == nil {
			t.Error("a call that was open goes on")
		}
		enter("a", writing, errLost)
		enter("root", writing, nil)
		// As in an outage, so that monitoring can raise the alarm.
		enter("a", methodRules[tampv1.Tamp_Status_FullMethodName], nil)
		c.set(false, listOf(1, false))
		time.Sleep(2 * refreshEvery)
		enter("a", writing, nil)
	})
}

func TestWithoutItsStoreLeaseAClusterIsAdministeredOnlyByTheRootCredential(t *testing.T) {
	c := &cluster{list: listOf(1, false)}
	withKeyring(t, c, func(t *testing.T, enter func(string, rule, error) context.Context) {
		configuring, unleased := methodRules[tampv1.Tamp_Configure_FullMethodName], listOf(1, false)
		unleased.Unleased = true
		c.set(false, unleased)
		time.Sleep(2 * refreshEvery)
		enter("a", configuring, errUnleased)
		enter("a", methodRules[tampv1.Tamp_ListCredentials_FullMethodName], errUnleased)
		enter("root", configuring, nil)
		// Workers must still be able to look at the store, and monitoring to raise the alarm.
		enter("a", methodRules[tampv1.Tamp_CheckOutputs_FullMethodName], nil)
		enter("a", methodRules[tampv1.Tamp_Status_FullMethodName], nil)
		c.set(false, listOf(1, false))
		enter("a", configuring, nil)
	})
}

func onlyRoot(text string) *Secrets {
	s := &Secrets{}
	s.keys.Store(&keys{root: digest(secret.Digest(text)), rootValid: newLifetime()})
	return s
}
