package api

import (
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/chores/checks"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// No table has so long a name.
const maxPrefixBytes = 256

// CheckOutputs implements tampv1.TampServer.
func (s *Service) CheckOutputs(stream tampv1.Tamp_CheckOutputsServer) error {
	offer, err := stream.Recv()
	switch {
	case err != nil:
		return ignoreEOF(err)
	case offer.GetSlots() == 0:
		return badRequest(errors.New("the first request must offer at least one slot"))
	case len(offer.GetTables()) > maxPrefixBytes:
		return badRequest(fmt.Errorf("the prefix of the tables has more than %d bytes", maxPrefixBytes))
	}
	granted := make(chan *tampv1.Check, min(offer.GetSlots(), checks.MaxSlots))
	checker := s.Checks.Offer(offer.GetTables(), cap(granted), func(check *tampv1.Check) {
		select {
		case granted <- check:
		default: // The worker has answered checks that it was not yet sent. This one will be late, and go to another.
		}
	})
	defer checker.Leave()
	looker := &workerLooker{}
	if offer.GetOffersLooks() {
		var leave func()
		looker, leave = s.lookers.add()
		defer leave()
	}

	ended := make(chan error, 1)
	go func() {
		for {
			request, err := stream.Recv()
			if err != nil {
				ended <- ignoreEOF(err)
				return
			}
			for _, result := range request.GetResults() {
				checker.Report(result)
			}
			for _, result := range request.GetLookResults() {
				looker.report(result)
			}
		}
	}()
	for {
		select {
		case err := <-ended:
			return err
		case look := <-looker.asked:
			if err := stream.Send(&tampv1.CheckOutputsResponse{Looks: []*tampv1.StoreLook{look}}); err != nil {
				return err
			}
		case check := <-granted:
			response := &tampv1.CheckOutputsResponse{Checks: []*tampv1.Check{check}}
			for range len(granted) {
				response.Checks = append(response.Checks, <-granted)
			}
			if err := stream.Send(response); err != nil {
				return err
			}
		}
	}
}
