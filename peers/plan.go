package main

import (
	"encoding/binary"
	"math/rand/v2"
)

// A plan gives each job's table and inputs.
type plan struct {
	tables  int
	fanIn   int
	tableOf []int
}

// inputs returns the numbers of a job's input files.
func (p plan) inputs(job int) []int {
	files := make([]int, p.fanIn)
	for i := range files {
		files[i] = job*p.fanIn + i
	}
	return files
}

// lane spreads ingests and claims evenly, or by table where the schema gains by it.
func (p plan) lane(job int) int {
	if *pgSchema == "slice" {
		return p.tableOf[job]
	}
	return job
}

func newPlan() plan {
	z := rand.NewZipf(rand.New(rand.NewPCG(*seed, 0)), *skew, 1, uint64(*tables-1))
	p := plan{tables: *tables, fanIn: *fanIn, tableOf: make([]int, *jobs+spareJobs)}
	for j := range *jobs { // the spare jobs all stay in table 0
		p.tableOf[j] = int(z.Uint64())
	}
	return p
}

// record returns a file's metadata record. It does not compress.
func record(file int) []byte {
	r := rand.NewPCG(uint64(file), 1)
	b := make([]byte, 0, recordBytes+7)
	for len(b) < recordBytes {
		b = binary.LittleEndian.AppendUint64(b, r.Uint64())
	}
	return b[:recordBytes]
}
