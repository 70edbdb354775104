package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestPollsAndFollowersLeaveRoomForResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rooms := newRooms(1, &intake.Budget{})
		enter := func(method string) (opened, decoded bool) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			room := rooms(method[len("/tamp.v1.Tamp/"):])
			_, closed := room.open(1)
			_, full := room.budget.Take(ctx, 1, 1<<20, 0)
			return closed == nil, full == nil
		}
		for _, waiter := range []string{tampv1.Tamp_Poll_FullMethodName, tampv1.Tamp_ListFiles_FullMethodName} {
			for opened, decoded := true, true; opened || decoded; {
				opened, decoded = enter(waiter)
			}
		}
		for _, method := range []string{
			tampv1.Tamp_Commit_FullMethodName, tampv1.Tamp_Renew_FullMethodName, tampv1.Tamp_Release_FullMethodName,
			tampv1.Tamp_Batch_FullMethodName, tampv1.Tamp_Session_FullMethodName,
		} {
			if opened, decoded := enter(method); !opened || !decoded {
				t.Errorf("%s is opened: %t, and decoded: %t", method, opened, decoded)
			}
		}
	})
}
