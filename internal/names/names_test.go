package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const silent, refusing = "127.0.0.8", "127.0.0.9"

// A fake is a name server and a network. It opens no socket.
type fake struct {
	dialer
	answer atomic.Pointer[func() ([]netip.Addr, error)]
}

type fakeConn struct {
	net.Conn
	host string
}

func (fakeConn) Close() error { return nil }

func withFake(t *testing.T, test func(*testing.T, *fake)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fake{dialer: dialer{hosts: map[string]*host{}}}
		f.lookUp = func(context.Context, string, string) ([]netip.Addr, error) { return (*f.answer.Load())() }
		f.connect = func(ctx context.Context, _, address string) (net.Conn, error) {
			switch host, _, _ := net.SplitHostPort(address); host {
			case silent:
				<-ctx.Done()
				return nil, ctx.Err()
			case refusing:
				return nil, errors.New("refused")
			default:
				return fakeConn{host: host}, nil
			}
		}
		test(t, f)
		time.Sleep(lookupLimit)
	})
}

func (f *fake) nameIs(takes time.Duration, hosts ...string) {
	f.answer.Store(new(func() (addresses []netip.Addr, err error) {
		time.Sleep(takes)
		for _, host := range hosts {
			addresses = append(addresses, netip.MustParseAddr(host))
		}
		if len(hosts) == 0 {
			err = errors.New("no such host")
		}
		return addresses, err
	}))
}

// reach returns the host that a dial of one second reaches, or its error.
func (f *fake) reach() string {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, err := f.dial(ctx, "member.test:1")
	if err != nil {
		return err.Error()
	}
	return conn.(fakeConn).host
}

func (f *fake) expect(t *testing.T, want string) {
	t.Helper()
	if got := f.reach(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestASlowLookupServesALaterDial(t *testing.T) {
	withFake(t, func(t *testing.T, f *fake) {
		f.nameIs(5*time.Second, "127.0.0.1")
		f.expect(t, "the lookup of member.test has had no answer: context deadline exceeded")
		time.Sleep(5 * time.Second)
		f.nameIs(5*time.Second, "127.0.0.2")
		f.expect(t, "127.0.0.1")
		time.Sleep(5 * time.Second)
		f.expect(t, "127.0.0.2")
	})
}

func TestAPromptAnswerIsUsedAtOnceAndAFailureKeepsTheLast(t *testing.T) {
	withFake(t, func(t *testing.T, f *fake) {
		f.nameIs(0)
		f.expect(t, "no such host")
		for _, host := range []string{"127.0.0.1", "127.0.0.2"} {
			f.nameIs(10*time.Millisecond, host)
			f.expect(t, host)
		}
		f.nameIs(0)
		f.expect(t, "127.0.0.2")
	})
}

func TestANamesAddressesTakeTurns(t *testing.T) {
	withFake(t, func(t *testing.T, f *fake) {
		hosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
		var reached []string
		for i := range hosts {
			f.nameIs(0, slices.Concat(hosts[len(hosts)-i:], hosts[:len(hosts)-i], []string{"::1"})...)
			reached = append(reached, f.reach())
		}
		if slices.Sort(reached); !slices.Equal(reached, hosts) {
			t.Errorf("three dials reached %v", reached)
		}
	})
}

func TestAddressesThatAreSilentOrRefuseArePassedOver(t *testing.T) {
	withFake(t, func(t *testing.T, f *fake) {
		f.nameIs(0, silent, refusing, "::1")
		f.expect(t, "::1")
		f.expect(t, "::1")
		f.nameIs(0, refusing)
		f.expect(t, "refused")
	})
}
