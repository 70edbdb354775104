package column

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// numberShapes are columns as tables have them. Each returns its next number.
func numberShapes(r *rand.Rand) map[string]func(i int) uint64 {
	float, walk, clock, zipf := math.Float64bits, 10000, uint64(1.8e15), rand.NewZipf(r, 1.2, 1, 1e6)
	metric := func(series, step int) uint64 {
		level := float64(uint32(series*2654435761) >> 8 % 1000)
		return float([]float64{level + r.Float64(), (level + float64(r.IntN(4))) * 4096, level + float64(r.IntN(2000))/100, level*float64(step) + float64(r.IntN(8))}[series%4])
	}
	return map[string]func(int) uint64{
		"metrics by time":   func(i int) uint64 { return metric(i%3333, 500+i/3333) },
		"metrics by series": func(i int) uint64 { return metric(i/120, 500+i%120) },
		"long series":       func(i int) uint64 { return metric(i/1200, i%1200) },
		"prices":            func(int) uint64 { walk += r.IntN(21) - 10; return float(float64(walk) / 100) },
		"amounts":           func(int) uint64 { return float(math.Round(100*math.Exp(3+r.NormFloat64())) / 100) },
		"temperatures":      func(int) uint64 { return float(math.Round(200+30*r.NormFloat64()) / 10) },
		"coordinates":       func(int) uint64 { return float(math.Round(1e6*(48+r.Float64())) / 1e6) },
		"widened floats":    func(int) uint64 { return float(float64(float32(r.NormFloat64()))) },
		"noise":             func(int) uint64 { return r.Uint64() },
		"mostly zero":       func(int) uint64 { return float(r.Float64() * float64(One(r.IntN(10) == 0))) },
		"times":             func(int) uint64 { clock += uint64(r.IntN(50000)); return clock },
		"times of series":   func(i int) uint64 { return uint64(1.8e12) + 15000*uint64(i%1200) },
		"times in runs":     func(int) uint64 { clock += uint64(1e6 * One(r.IntN(5) == 0)); return clock },
		"skewed ids":        func(int) uint64 { return zipf.Uint64() },
		"skewed hashes":     func(int) uint64 { return (zipf.Uint64() + 1) * 0x9e3779b97f4a7c15 },
		"signed":            func(int) uint64 { return uint64(int64(1000 * r.NormFloat64())) },
		"statuses":          func(int) uint64 { return []uint64{200, 200, 200, 200, 200, 301, 404, 500}[r.IntN(8)] },
		"constant":          func(int) uint64 { return 7 },
	}
}

func pageOf(shape func(int) uint64, from, count int) []byte {
	numbers := make([]uint64, count)
	for i := range numbers {
		numbers[i] = shape(from + i)
	}
	return (&Leaf{Width: 8}).appendPlain(nil, numbers)
}

func checkSearchedFrame(t *testing.T, page []byte, count int, mayCode bool) []byte {
	t.Helper()
	frame, _ := searchedFrame(new([]byte), page, records{count, 8}, mayCode)
	if decoded, err := decodeByLibrary(frame, len(page)); err != nil || !bytes.Equal(decoded, page) {
		t.Fatalf("the library reads other bytes from a frame of %d numbers: %v", count, err)
	}
	if decoded := make([]byte, len(page)); unframe(decoded, frame) && !bytes.Equal(decoded, page) {
		t.Fatalf("a frame of %d numbers is taken for a quick one, and read wrongly", count)
	}
	if len(frame) > len(page)+32+len(page)/1000 {
		t.Fatalf("a page of %d bytes has a frame of %d", len(page), len(frame))
	}
	return frame
}

// patchwork joins stretches of every shape and length with copies of earlier ones, which reaches every code of a sequence.
func patchwork(random *rand.Rand, count int) (page []byte) {
	shapes := numberShapes(random)
	names := slices.Sorted(maps.Keys(shapes))
	for longest := 1 + random.IntN(15); len(page) < 8*count; {
		n := 1 + random.IntN(1<<random.IntN(longest+1))
		if len(page) == 0 || random.IntN(3) > 0 {
			page = append(page, pageOf(shapes[names[random.IntN(len(names))]], 0, n)...)
			continue
		}
		for from := 8 * random.IntN(len(page)/8); n > 0; n, from = n-1, from+8 {
			page = append(page, page[from:from+8]...)
		}
		page[len(page)-1-random.IntN(8)] ^= byte(random.IntN(2))
	}
	return page[:8*count]
}

func TestSearchedFramesAreZstandard(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const block = maxBlockBytes / 8
	counts := []int{3, 4, 9, 127, 129, 130, 1000, 4096, block - 1, block, block + 1, block + 2, 2*block + 3}
	shapes := numberShapes(random)
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		for _, count := range counts {
			levels := bytes.Repeat([]byte{1}, random.IntN(12))
			checkSearchedFrame(t, append(levels, pageOf(shapes[name], 0, count)...), count, random.IntN(2) == 0)
		}
	}
	for range 300 {
		count := 3 + random.IntN(1<<random.IntN(18))
		checkSearchedFrame(t, patchwork(random, count), count, random.IntN(2) == 0)
	}
	checkSearchedFrame(t, patchwork(random, mostSearchedBytes/8), mostSearchedBytes/8, true)
}

func FuzzSearchedFrame(f *testing.F) {
	f.Add([]byte("abcabcab\x00\x00\xff\x10"), uint64(1))
	f.Fuzz(func(t *testing.T, choices []byte, seed uint64) {
		// Each choice takes an earlier number, and may change one of its bytes.
		random, page := rand.New(rand.NewPCG(seed, 1)), make([]byte, 24)
		for _, choice := range choices {
			from := max(len(page)-8*int(choice>>4+1), 0)
			number := binary.LittleEndian.Uint64(page[from:]) ^ random.Uint64N(256)<<(8*(choice&15))
			page = binary.LittleEndian.AppendUint64(page, number)
		}
		checkSearchedFrame(t, page, len(page)/8, seed%2 == 0)
	})
}

func TestNoShapeOfNumbersSwellsByItsOwnSearch(t *testing.T) {
	shapes := numberShapes(rand.New(rand.NewPCG(1, 1)))
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		var h habit
		var own, library float64
		for i := range 2 * leastPagesPerTrial {
			page := pageOf(shapes[name], 4096*i, 4096)
			own += size(h.compress(new([]byte), page, records{4096, 8}, math.Inf(1)))
			library += size(compressZstd(zstdEncoders, new([]byte), page))
		}
		if h.effort >= searchByNumbers && own > 1.05*library {
			t.Errorf("%s take %.0f bytes with effort %d, and %.0f from the library", name, own, h.effort, library)
		}
	}
}

// BenchmarkSearches compares the library's search with that by numbers, with and without Huffman codes.
func BenchmarkSearches(b *testing.B) {
	const count, pages = 16384, 12
	shapes := numberShapes(rand.New(rand.NewPCG(1, 1)))
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		all := pageOf(shapes[name], 0, count*pages)
		for _, way := range []string{"library", "coded", "uncoded"} {
			b.Run(fmt.Sprint(name, "/", way), func(b *testing.B) {
				var frame []byte
				stored := 0
				for b.Loop() {
					for page := range slices.Chunk(all, 8*count) {
						if way == "library" {
							compressZstd(zstdEncoders, &frame, page)
						} else {
							searchedFrame(&frame, page, records{count, 8}, way == "coded")
						}
						stored += len(frame)
					}
				}
				b.ReportMetric(float64(stored)/float64(b.N*count*pages), "B/number")
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count*pages), "ns/number")
			})
		}
	}
}
