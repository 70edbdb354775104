package batcher

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAHotTableDoesNotDelayColdOnes(t *testing.T) {
	var b Batcher[int]
	for range 10_000 {
		b.Add(Queue{Table: 0}, 0, 1)
	}
	for table := 1; table <= 100; table++ {
		b.Add(Queue{Table: uint64(table)}, table, 1)
	}
	entry := b.Cut(nil, Size{Items: 500, Bytes: 1 << 20})
	if cold := slices.DeleteFunc(slices.Clone(entry), func(table int) bool { return table == 0 }); len(entry) != 500 || len(cold) != 100 {
		t.Fatalf("the first entry has %d items, %d of them cold", len(entry), len(cold))
	}
}

func TestATableFillsOnlyItsShareOfAnEntryUnlessItIsAlone(t *testing.T) {
	var b Batcher[int]
	limit := Size{Items: 4 * maxShareItems, Bytes: 1 << 20}
	for range 100 * maxShareItems {
		b.Add(Queue{Table: 1}, 0, 1)
	}
	expect := func(want int) {
		t.Helper()
		if got := len(b.Cut(nil, limit)); got != want {
			t.Fatalf("entry %d has %d items, want %d", b.cuts, got, want)
		}
	}
	for range aloneAfterCuts {
		expect(maxShareItems)
	}
	expect(limit.Items)
	b.Add(Queue{Table: 2}, 0, 1)
	expect(maxShareItems + 1)
}

func TestATablesSecondQueuePassesItsFirstAndLeavesItAlone(t *testing.T) {
	var b Batcher[int]
	limit := Size{Items: 4 * maxShareItems, Bytes: 1 << 20}
	for range 100 * maxShareItems {
		b.Add(Queue{Table: 1}, 0, 1)
	}
	var batch []int
	for range aloneAfterCuts + 1 {
		b.Add(Queue{1, true}, 1, 1)
		if batch = b.Cut(nil, limit); !slices.Contains(batch, 1) {
			t.Fatalf("entry %d left the item waiting", b.cuts)
		}
	}
	if len(batch) != limit.Items {
		t.Fatalf("a lone table got %d items of an entry", len(batch))
	}
}

func TestEachTableKeepsItsOrderAndEntriesTheirLimit(t *testing.T) {
	type item struct{ table, number, bytes int }
	rapid.Check(t, func(t *rapid.T) {
		var b Batcher[item]
		var added, taken [4]int
		limit := Size{Items: 5, Bytes: 100}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				table, bytes := rapid.IntRange(0, 3).Draw(t, "table"), rapid.IntRange(0, 150).Draw(t, "bytes")
				b.Add(Queue{Table: uint64(table)}, item{table, added[table], bytes}, bytes)
				added[table]++
			},
			"cut": func(t *rapid.T) {
				var size Size
				for _, it := range b.Cut(nil, limit) {
					if size.Reaches(limit) || it.number != taken[it.table] {
						t.Fatalf("got %+v after %+v", it, size)
					}
					taken[it.table]++
					size = Size{size.Items + 1, size.Bytes + it.bytes}
				}
				if left := len(slices.Collect(b.All)); left != b.Size().Items || (left > 0 && !size.Reaches(limit)) {
					t.Fatalf("%d are left after %+v, counted as %+v", left, size, b.Size())
				}
			},
		})
	})
}

// attempt is an item that is no table's number.
const attempt = 1 << 63

func TestAttemptsDoNotWaitForALapOfTheOthers(t *testing.T) {
	var b Batcher[uint64]
	for table := range uint64(5000) {
		b.Add(Queue{Table: table}, table, 1)
	}
	for range 1000 {
		b.Add(Queue{7, true}, attempt, 1)
	}
	batch := b.Cut(nil, Size{Items: 512, Bytes: 1 << 20})
	if apart := len(slices.DeleteFunc(batch, func(item uint64) bool { return item != attempt })); apart != 256 {
		t.Errorf("%d of an entry's 512 items are from the queue apart, want half", apart)
	}
}

func TestLargeItemsOfOneKindDoNotShutTheOtherOut(t *testing.T) {
	limit := Size{Items: 2048, Bytes: 1 << 20}
	for _, large := range []uint64{0, attempt} {
		for _, bytes := range []int{limit.Bytes / turnItems, limit.Bytes / 4, 2 * limit.Bytes} {
			var b Batcher[uint64]
			for range 1000 {
				b.Add(Queue{1, large == attempt}, large, bytes)
			}
			for range 20 {
				small := large ^ attempt
				b.Add(Queue{2, small == attempt}, small, 100)
				if !slices.Contains(b.Cut(b.Cut(nil, limit), limit), small) {
					t.Fatalf("an item waited for over two entries behind those of %d bytes in queue %#x", bytes, 1|large)
				}
			}
		}
	}
}

func TestOtherItemsFillAnEntryOnlyIfNoAttemptWaits(t *testing.T) {
	var b Batcher[uint64]
	for table := range uint64(5000) {
		b.Add(Queue{Table: table}, table, 1)
	}
	b.Add(Queue{7, true}, attempt, 1)
	limit := Size{Items: 512, Bytes: 1 << 20}
	if first, second := len(b.Cut(nil, limit)), len(b.Cut(nil, limit)); first != 257 || second != 512 {
		t.Errorf("the entries have %d and %d items, want 257 and 512", first, second)
	}
}

func TestPlainItemsSaveUpNothingWhileTheyHaveNoRoom(t *testing.T) {
	var b Batcher[uint64]
	limit := Size{Items: 2048, Bytes: 1 << 20}
	// cut tops up both kinds, so that neither ever runs out, and returns how many items apart the entry has.
	var waiting [2]int
	cut := func(plainBytes int) (apart int) {
		for kind, bytes := range []int{plainBytes, 900} {
			for ; waiting[kind] < 2048; waiting[kind]++ {
				b.Add(Queue{uint64(waiting[kind] % 64), kind == 1}, uint64(kind), bytes)
			}
		}
		for _, kind := range b.Cut(nil, limit) {
			waiting[kind]--
			apart += int(kind)
		}
		return apart
	}
	for range 200 {
		cut(100)
	}
	for entry, without := 0, 0; entry < 100; entry++ {
		if without++; cut(40<<10) > 0 {
			without = 0
		} else if without > 2 {
			t.Fatalf("%d entries in a row had no item apart", without)
		}
	}
}

func TestHeavyItemsFillACutSooner(t *testing.T) {
	var b Batcher[int]
	for i := range 16 {
		b.AddHeavy(Queue{Table: 1}, i, 10, 1000)
	}
	if cut := b.Cut(nil, Size{Items: 2048, Bytes: 1 << 20}); len(cut) != 3 || b.Size().Items != 13 {
		t.Errorf("the cut has %d items, and %d wait", len(cut), b.Size().Items)
	}
}
