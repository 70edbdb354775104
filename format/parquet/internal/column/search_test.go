package column

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	footer "github.com/parquet-go/parquet-go/format"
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

func TestTable(t *testing.T) {
	shapes := numberShapes(rand.New(rand.NewPCG(1, 2)))
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		fmt.Printf("%-18s", name)
		for _, count := range []int{4096, 16384} {
			var pages [][]byte
			for i := range 12 {
				pages = append(pages, pageOf(shapes[name], i*count, count))
			}
			var buffer, out []byte
			for way := range 3 {
				best, decode, total := time.Hour, time.Hour, 0
				for range 7 {
					var took, back time.Duration
					total = 0
					for _, page := range pages {
						began := time.Now()
						if way == 0 {
							compressZstd(zstdEncoders, &buffer, page)
						} else {
							searchedFrame(&buffer, page, records{count, 8}, way == 1)
						}
						took += time.Since(began)
						total += len(buffer)
						began = time.Now()
						err := decompress(footer.Zstd, padded(&out, len(page)), buffer)
						back += time.Since(began)
						if err != nil || !bytes.Equal(out, page) {
							t.Fatal(name, err)
						}
					}
					best, decode = min(best, took), min(decode, back)
				}
				n := float64(12 * count)
				fmt.Printf(" %5.2fB %4.1f/%4.1f", float64(total)/n, float64(best)/n, float64(decode)/n)
			}
			fmt.Print(" |")
		}
		fmt.Println()
	}
}
