package server

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/quarrystone/tamp/internal/server/access"
)

// A Go client gives a connection this long, so computing the answer to an older hello would be wasted.
const handshakePatience = 3 * time.Second

var errHandshakesWait = errors.New("too many clients' handshakes are waiting")

// handshakeTurns bounds the clients' TLS handshakes that are being computed. Otherwise the thousands that follow a
// restart would all be ready to run at once, and each vote and heartbeat would wait behind them.
//
// A turn lasts from the arrival of a hello until its answer is ready, so it never waits for the client. Members need none.
type handshakeTurns chan struct{}

func newHandshakeTurns() handshakeTurns { return make(handshakeTurns, max(1, runtime.NumCPU()/2)) }

// limit returns a config that takes a turn for each client's hello on a [greeter].
func (t handshakeTurns) limit(config *tls.Config) *tls.Config {
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if g, ok := hello.Conn.(*greeter); ok && !access.ClaimsMembership(hello) {
			patience := time.NewTimer(handshakePatience)
			defer patience.Stop()
			select {
			case t <- struct{}{}:
				g.turns = t
			case <-patience.C:
				return nil, errHandshakesWait
			}
		}
		return config.GetConfigForClient(hello)
	}
	return limited
}

// A greeter is a connection that ends its handshake's turn before it next waits for the network.
type greeter struct {
	net.Conn
	// turns is set while it has one. Only the goroutine of the handshake changes it.
	turns handshakeTurns
}

func (g *greeter) endTurn() {
	if g.turns != nil {
		<-g.turns
		g.turns = nil
	}
}

func (g *greeter) Read(p []byte) (int, error) {
	g.endTurn()
	return g.Conn.Read(p)
}

func (g *greeter) Write(p []byte) (int, error) {
	g.endTurn()
	return g.Conn.Write(p)
}
