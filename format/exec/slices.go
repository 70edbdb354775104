package exec

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Slicing returns a [Merger], or what its Transforming returned, as one that also gets the parts of a format's large merges.
// The program must honour each job's slice and cut keys.
func Slicing(program worker.Merger, format string) worker.Cutter { return slicer{program, format} }

type slicer struct {
	worker.Merger
	format string
}

func (slicer) HonoursCuts() {}
func (slicer) ReadsPacks()  {}

func (s slicer) Capabilities() []string {
	names := []string{s.format + tampv1.SlicesCapability}
	if capable, ok := s.Merger.(worker.Capable); ok {
		return append(names, capable.Capabilities()...)
	}
	return names
}

// maxSampleBytes bounds what is downloaded for a job that only finds dividing keys, unless one file is larger.
const maxSampleBytes = 512 << 20

// sampleOf returns the largest runs that fit the sample, each as whole as it can be, since a whole run spans most of the keys.
func sampleOf(runs []*tampv1.Run) (sample []*tampv1.Run) {
	size := func(run *tampv1.Run) int64 { return merging.BytesOf([]*tampv1.Run{run}) }
	left := int64(maxSampleBytes)
	for _, run := range slices.SortedStableFunc(slices.Values(runs), func(a, b *tampv1.Run) int { return cmp.Compare(size(b), size(a)) }) {
		if len(sample) > 0 && size(run) > left {
			continue
		}
		// Of a run that is too large by itself, it takes files at even steps.
		some := &tampv1.Run{Partition: run.Partition, Window: run.Window}
		for i := 0; i < len(run.Files); i += int(max(size(run)-1, 0)/maxSampleBytes) + 1 {
			some.Files = append(some.Files, run.Files[i])
		}
		sample, left = append(sample, some), left-size(some)
	}
	return sample
}

type share struct {
	Path   string  `json:"path"`
	Rows   uint64  `json:"rows"`
	Digest *uint64 `json:"digest,string"`
}

func (j *job) describeSlice(from *tampv1.Job) {
	j.slice, j.CutKeys, j.DivideInto = from.GetSlice(), from.GetCutKeys(), from.GetSlice().GetDivideInto()
	if key := j.slice.GetFromKey(); key != nil {
		j.FromKey = &key
	}
	if key := j.slice.GetBeforeKey(); key != nil {
		j.BeforeKey = &key
	}
}

func (j *job) sharedInputs() (shared []input) {
	for _, run := range j.Runs {
		for _, input := range run.Files {
			if input.Shared {
				shared = append(shared, input)
			}
		}
	}
	return shared
}

func (r *result) shareOf(in input) int {
	return slices.IndexFunc(r.Shares, func(s share) bool { return s.Path == in.Path })
}

// checkSlice names a program's mistake before its outputs are uploaded. The coordinator would refuse them too.
func (r *result) checkSlice(j *job) error {
	for _, output := range r.Files {
		cuts := merging.Cuts(j.CutKeys)
		if cuts.Pass(output.MinKey); cuts.Reached(output.MaxKey) {
			return fmt.Errorf("the merger's output %s has keys on both sides of the cut key %.80q", output.Name, cuts[0])
		}
		if j.slice.IsBelow(output.MinKey) || j.slice.IsAbove(output.MaxKey) {
			return fmt.Errorf(`the merger's output %s has keys outside the range from "from_key" to "before_key"`, output.Name)
		}
	}
	shared := j.sharedInputs()
	for _, input := range shared {
		switch i := r.shareOf(input); {
		case i < 0:
			return fmt.Errorf(`the merger's "shares" lack the shared input %s; give 0 rows if it has none in the range`, input.Path)
		case r.Shares[i].Rows > input.Rows:
			return fmt.Errorf("the merger's share of %s has %d rows, and the whole file has %d", input.Path, r.Shares[i].Rows, input.Rows)
		case r.Shares[i].Digest == nil && input.Digest != nil:
			return fmt.Errorf(`the merger's share of %s needs a "digest", since the file has one`, input.Path)
		}
	}
	if len(r.Shares) != len(shared) {
		return fmt.Errorf(`the merger gave %d "shares" for %d shared inputs`, len(r.Shares), len(shared))
	}
	return nil
}

// sharesFor puts the shares in the order of the job's inputs. They have passed checkSlice.
func (r *result) sharesFor(j *job) (shares []*tampv1.Share) {
	for _, input := range j.sharedInputs() {
		given := r.Shares[r.shareOf(input)]
		shares = append(shares, &tampv1.Share{Rows: given.Rows, Digest: given.Digest})
	}
	return shares
}

func (r *result) checkDividingKeys(j *job) error {
	switch {
	case r.DividingKeys == nil || len(r.Files) > 0:
		return errors.New(`a job with "divide_into" merges nothing; give only "dividing_keys", or an empty list of them`)
	case len(r.DividingKeys) >= int(j.DivideInto):
		return fmt.Errorf("the merger gave %d dividing keys, which make more than %d parts", len(r.DividingKeys), j.DivideInto)
	}
	last := j.slice.GetFromKey()
	for _, key := range r.DividingKeys {
		if bytes.Compare(key, last) <= 0 || j.slice.IsAbove(key) {
			return fmt.Errorf(`the merger's dividing key %.80q must be above "from_key" and the key before it, and below "before_key"`, key)
		}
		last = key
	}
	return nil
}
