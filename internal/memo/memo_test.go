package memo

import "testing"

func TestAResultIsKeptAndAPanicIsNot(t *testing.T) {
	var v Value[int]
	func() {
		defer func() { _ = recover() }()
		v.Get(func() int { panic("a read failed") })
	}()
	if first, second := v.Get(func() int { return 1 }), v.Get(func() int { return 2 }); first != 1 || second != 1 {
		t.Fatal(first, second)
	}
}
