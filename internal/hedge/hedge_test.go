package hedge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachAnswerIsReturnedOrDiscarded(t *testing.T) {
	// The second call begins after one second. Neither heeds its context. Answers are the calls' numbers, and 0 is a failure.
	for name, c := range map[string]struct {
		seconds, answers [2]int
		want             int
		discarded        []int
	}{
		"the first wins":   {[2]int{2, 2}, [2]int{1, 2}, 1, []int{2}},
		"the second wins":  {[2]int{3, 1}, [2]int{1, 2}, 2, []int{1}},
		"the second fails": {[2]int{3, 1}, [2]int{1, 0}, 1, nil},
		"the first fails":  {[2]int{2, 2}, [2]int{0, 2}, 0, []int{2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int32
			var ended [2]func() error
			var discarded []int
			got, err := race(t.Context(), &Budget{}, time.Second, func(ctx context.Context) (int, error) {
				i := calls.Add(1) - 1
				ended[i] = ctx.Err
				if time.Sleep(time.Duration(c.seconds[i]) * time.Second); c.answers[i] == 0 {
					return 0, errors.New("refused")
				}
				return c.answers[i], nil
			}, func(answer int) { discarded = append(discarded, answer) })
			time.Sleep(time.Minute)
			synctest.Wait()
			if got != c.want || (err != nil) != (got == 0) || !slices.Equal(discarded, c.discarded) {
				t.Fatalf("%s: got %d and %v, and discarded %v", name, got, err, discarded)
			}
			if got != 0 && (ended[got-1]() != nil || ended[2-got]() == nil) {
				t.Errorf("%s: the winner's context has ended, or the loser's has not", name)
			}
		})
	}
}

func TestBudgetBoundsCopies(t *testing.T) {
	var budget Budget
	copies := 0
	for range 1000 {
		if budget.earn(); budget.spend() {
			copies++
		}
	}
	if copies < 20 || copies > 30 {
		t.Errorf("1,000 requests paid for %d copies, want 2 to 3%%", copies)
	}
}
