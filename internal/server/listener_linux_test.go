package server

import (
	"errors"
	"net"
	"testing"
)

func TestAClosedListenerFreesItsAddressThoughAChildHasItsSocket(t *testing.T) {
	// An address of its own keeps other tests off the port while it is free.
	first, err := listen(&net.TCPAddr{IP: net.IPv4(127, 78, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	childs, err := first.File()
	if err != nil {
		t.Fatal(err)
	}
	defer childs.Close()
	accepted := make(chan error)
	go func() {
		_, err := first.Accept()
		accepted <- err
	}()
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	if err := <-accepted; !errors.Is(err, net.ErrClosed) {
		t.Errorf("the accept that was waiting gave %v", err)
	}
	second, err := listen(first.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	_ = second.Close()
}
