package api

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestWhoeverFillsTheListingsIsTheOneRefused(t *testing.T) {
	for holder, next := range map[string]func(i int) (table, client string){
		`table "big"`: func(i int) (string, string) { return "big", fmt.Sprint("client ", i) },
		"the leak":    func(i int) (string, string) { return fmt.Sprint(i), "the leak" },
	} {
		var shares listingShares
		var release func()
		for i := range maxLongListings / 2 {
			release, _ = shares.acquire(next(i))
		}
		if _, err := shares.acquire(next(-1)); err == nil || !strings.Contains(err.Error(), holder) {
			t.Errorf("%s got %v", holder, err)
		}
		release()
		if _, err := shares.acquire(next(-1)); err != nil {
			t.Errorf("%s closed one, and got %v", holder, err)
		}
		if _, err := shares.acquire("other", "another"); err != nil {
			t.Errorf("beside %s, another got %v", holder, err)
		}
	}
}

func TestACertificatesExpiryIsAnnouncedAMonthBefore(t *testing.T) {
	c := Certificate{Expiry: time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC), File: "tls.crt"}
	if warning := c.Warning(c.Expiry.AddDate(0, 0, -31)) + (Certificate{}).Warning(c.Expiry); warning != "" {
		t.Error(warning)
	}
	if warning := c.Warning(c.Expiry.AddDate(0, 0, -29)); !strings.Contains(warning, "tls.crt") || !strings.Contains(warning, "2030-03-01") {
		t.Errorf("got %q", warning)
	}
}

func TestClientsWithoutCredentialsAreToldApartByNameOrElseByAddress(t *testing.T) {
	owner := func(port int, name ...string) uint64 {
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}})
		return ownerOf(metadata.NewIncomingContext(ctx, metadata.MD{tampv1.ClientHeader: name}))
	}
	if owner(1, "a") != owner(2, "a") || owner(1, "a") == owner(1, "b") || owner(1) == owner(2) || wire.CredentialOf(owner(1)) != 0 {
		t.Errorf("the owners are %x", []uint64{owner(1, "a"), owner(2, "a"), owner(1, "b"), owner(1), owner(2)})
	}
}
