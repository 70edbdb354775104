package takeover_test

import (
	"fmt"
	"testing"
)

// The estate has no store lease in the other tests. With one, each recovery also waits for its predecessor, and a fault can strike then.
func TestARecoveryUnderAStoreLeaseThatMeetsAFaultLosesNothing(t *testing.T) {
	t.Parallel()
	every := min(*faultEvery*3, moreThanAnyMakes)
	for i, p := range procedures() {
		for k, fault := range []string{thenRestored, thenRestarted} {
			t.Run(p.name+", "+fault, func(t *testing.T) {
				t.Parallel()
				for request, reached := int32(1+(3*i+k)%every), true; reached && request < moreThanAnyMakes && !t.Failed(); request += int32(every) {
					t.Run(fmt.Sprint("at ", request), func(t *testing.T) {
						settings := estateSettings()
						settings.StoreLeaseMs = new(uint64(10_000))
						inEstateWith(t, settings, func(e *estate) { reached = e.try(p, fault, request) })
					})
				}
			})
		}
	}
}
