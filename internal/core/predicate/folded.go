package predicate

import (
	"math"
	"math/big"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// TestsBefore returns the tests that can decide whether a row meets a condition, if its window's time is before a second.
func TestsBefore(c *tampv1.Condition, second int64) (tests []*tampv1.Condition) {
	if !Holds(c, func(test *tampv1.Condition) bool { return timesMayPass(test, math.MinInt64, second-1) }) {
		return nil
	}
	parts, _ := partsOf(c)
	if len(parts) == 0 {
		return []*tampv1.Condition{c}
	}
	for _, part := range parts {
		tests = append(tests, TestsBefore(part, second)...)
	}
	return tests
}

// CutsStep reports whether the test of a timestamp or a date tells apart two times that are in one step, and before a second.
func CutsStep(test *tampv1.Condition, stepSeconds, before int64) bool {
	perSecond := big.NewInt(int64(math.Pow10(int(min(test.GetScale(), 9)))))
	step, end := new(big.Int).Mul(perSecond, big.NewInt(stepSeconds)), new(big.Int).Mul(perSecond, big.NewInt(before))
	for _, edge := range test.GetEdges() {
		at := IntegerOf(string(edge))
		if TypeOf(test).Kind == Date {
			at.Mul(at, big.NewInt(secondsPerDay))
		}
		if at.Cmp(end) < 0 && at.Mod(at, step).Sign() != 0 {
			return true
		}
	}
	return false
}
