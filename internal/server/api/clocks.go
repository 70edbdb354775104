package api

import (
	"context"
	"time"
)

// MembersClocks returns the times of the other members that answer, and how many were asked.
func (s *Service) MembersClocks(ctx context.Context) (times []time.Time, asked int) {
	for _, status := range s.Statuses(ctx) {
		switch {
		case status == nil:
			asked++
		case status.Id != s.node.ID():
			times, asked = append(times, time.UnixMilli(status.UnixMs)), asked+1
		}
	}
	return times, asked
}

// otherClocks is a retention.Witnesses.
func (s *Service) otherClocks(ctx context.Context) ([]time.Time, int) {
	times, asked := s.MembersClocks(ctx)
	// The store settles it for a member that is alone, or one of two.
	if s.node.Genesis().GetSettings().GetStore().GetEndpoint() == "" || asked >= 2 {
		return times, asked
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if now, err := s.storeTime(ctx); err == nil {
		times = append(times, now)
	}
	return times, asked + 1
}
