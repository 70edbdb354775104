package column

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// pageOfRecords has a few bytes of levels, and records that share some bytes from the offset at on.
func pageOfRecords(random *rand.Rand, r records, at, shared, symbols int) []byte {
	page := bytes.Repeat([]byte{0}, random.IntN(12))
	for i := range r.count * r.stride {
		if (i+r.stride-at)%r.stride < shared {
			page = append(page, byte(200+i%r.stride))
		} else {
			page = append(page, byte(random.IntN(symbols)))
		}
	}
	return page
}

func decodeByLibrary(frame []byte, size int) ([]byte, error) {
	decoder := zstdDecoders.Get().(*zstd.Decoder)
	defer zstdDecoders.Put(decoder)
	return decoder.DecodeAll(frame, make([]byte, 0, size+padding))
}

func TestQuickFramesOfEveryLayoutAreZstandard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for stride := 1; stride <= maxStride+1; stride++ {
		for shared := range min(stride, maxMatch+1) + 1 {
			r := records{[]int{0, 3, 129, 130, 300}[random.IntN(5)], stride}
			if stride == 8 || random.IntN(50) == 0 {
				r.count = 2*maxBlockBytes/stride + random.IntN(3) - 1
			}
			page := pageOfRecords(random, r, random.IntN(stride), shared, []int{2, 16, 256}[random.IntN(3)])
			most := len(page) + 200
			if stride >= leastStride && stride <= maxStride && shared >= leastMatch {
				most -= r.count * (min(shared, maxMatch) - 1)
			}
			for _, hint := range []records{r, {r.count / 2, stride + 1}, {r.count + 9, stride}} {
				frame := quickFrame(new([]byte), page, hint, random.IntN(4) > 0)
				if decoded, err := decodeByLibrary(frame, len(page)); err != nil || !bytes.Equal(decoded, page) {
					t.Fatalf("%+v that share %d, given as %+v: the library reads other bytes: %v", r, shared, hint, err)
				}
				if hint != r || r.count < 100 {
					continue
				}
				if decoded := make([]byte, len(page)); !unframe(decoded, frame) || !bytes.Equal(decoded, page) || len(frame) > most {
					t.Fatalf("%+v that share %d: the frame does not read back, or its %d bytes are over %d", r, shared, len(frame), most)
				}
			}
		}
	}
}

func FuzzUnframe(f *testing.F) {
	for _, r := range []records{{100, 8}, {20, 36}, {300, 1}} {
		for _, symbols := range []int{4, 256} {
			page := pageOfRecords(rand.New(rand.NewPCG(1, 1)), r, 0, r.stride/2, symbols)
			frame := quickFrame(new([]byte), page, r, true)
			f.Add(frame, uint16(len(page)))
		}
	}
	f.Fuzz(func(t *testing.T, frame []byte, size uint16) {
		if page := make([]byte, size); unframe(page, frame) {
			if decoded, err := decodeByLibrary(frame, len(page)); err != nil || !bytes.Equal(decoded, page) {
				t.Fatalf("the library reads other bytes: %v", err)
			}
		}
	})
}

func TestALargePageIsSearchedIfItsRepeatsLieBeyondTheSample(t *testing.T) {
	for period, want := range map[int]effort{20_000: fastSearch, 1 << 16: noCodes} {
		page := pageOf(func(i int) uint64 { return rand.New(rand.NewPCG(1, uint64(i%period))).Uint64N(1 << 24) }, 0, 1<<16)
		if got := tryEfforts(new([]byte), page, records{1 << 16, 8}, math.Inf(1)); got != want {
			t.Errorf("ids that come again after %d get effort %d, want %d", period, got, want)
		}
	}
}

func TestEffortFollowsTheValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var h habit
	walk := 500
	for _, c := range []struct {
		name  string
		value func(i int) uint64
		usual float64
		want  effort
	}{
		{"random ids", func(int) uint64 { return random.Uint64N(1 << 24) }, 0, noCodes},
		{"skewed counts", func(int) uint64 { return uint64(random.ExpFloat64() * 20) }, 0, noSearch},
		{"times that recur", func(i int) uint64 { return uint64(i%100) * 15_000 }, math.Inf(1), searchByNumbers},
		{"a gauge that was packed tighter", func(int) uint64 { walk += random.IntN(3) - 1; return math.Float64bits(float64(walk) / 10) }, 0, thoroughSearch},
	} {
		for range maxPagesPerTrial + 1 {
			var page []byte
			for i := range 4096 {
				page = binary.LittleEndian.AppendUint64(page, c.value(i))
			}
			h.compress(new([]byte), page, records{4096, 8}, c.usual)
		}
		if h.effort != c.want {
			t.Errorf("%s get effort %d, want %d", c.name, h.effort, c.want)
		}
	}
}
