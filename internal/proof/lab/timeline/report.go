package timeline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// A phase is a part of the run that each machine, or each shard, finishes at its own time.
type phase struct {
	name  string
	began time.Time
	// ends is in order, and so is machines if the ends are those of machines.
	ends     []time.Time
	machines []*machine
}

// at returns the time by which a share of the ends had come.
func (p phase) at(percent int) time.Time { return p.ends[(len(p.ends)*percent+99)/100-1] }

func (p phase) until(percent int) Span { return Span{p.began, p.at(percent)} }

// A run is all the machines' folders.
type run struct {
	bytes.Buffer
	// fleet has the machines that wrote and merged, and others the rest.
	fleet, others             []*machine
	writing, merging, freeing phase
}

// Report runs "tamp-lab timeline DIR...", which prints tables in Markdown.
func Report(_ context.Context, dirs []string, stdout, _ io.Writer) error {
	var r run
	for _, dir := range dirs {
		m, err := load(dir)
		if err != nil {
			return err
		}
		if m.record != nil {
			r.fleet = append(r.fleet, m)
		} else {
			r.others = append(r.others, m)
		}
	}
	if err := r.findPhases(); err != nil {
		return err
	}
	r.printPhases()
	r.printBigCell()
	r.printRates()
	r.printRequests()
	r.printMachines()
	r.printSlots()
	r.printLast()
	_, err := r.WriteTo(stdout)
	return err
}

func (r *run) findPhases() error {
	r.writing = r.phaseOf("Write and ingest", func(record *Record) Span { return record.Writing })
	r.merging = r.phaseOf("Merge and commit", func(record *Record) Span {
		span := Span{record.MergingBegan, record.MergingBegan}
		for _, a := range record.Attempts {
			if a.Acknowledged.After(span.To) {
				span.To = a.Acknowledged
			}
		}
		return span
	})
	r.freeing = phase{name: "Delete the inputs (by shard)", began: r.merging.began}
	for _, m := range r.fleet {
		r.freeing.ends = append(r.freeing.ends, m.record.ShardsIdle...)
	}
	slices.SortFunc(r.freeing.ends, time.Time.Compare)
	if len(r.fleet) == 0 {
		return errors.New(`no folder has a machine's record; name the --out folder of each "tamp-lab bench fleet"`)
	}
	return nil
}

func (r *run) phaseOf(name string, spanOf func(*Record) Span) phase {
	p := phase{name: name, machines: slices.Clone(r.fleet)}
	slices.SortFunc(p.machines, func(a, b *machine) int { return spanOf(a.record).To.Compare(spanOf(b.record).To) })
	for _, m := range p.machines {
		span := spanOf(m.record)
		if p.ends = append(p.ends, span.To); p.began.IsZero() || span.From.Before(p.began) {
			p.began = span.From
		}
	}
	return p
}

// table starts a table, under a sentence that says what it shows.
func (r *run) table(about string, columns ...string) {
	fmt.Fprintf(r, "\n%s\n\n| %s |\n|%s\n", about, strings.Join(columns, " | "), strings.Repeat(" --- |", len(columns)))
}

func (r *run) row(format string, args ...any) { fmt.Fprintf(r, "| "+format+" |\n", args...) }

func (r *run) printPhases() {
	var ingested, merged, cores float64
	var slots, jobs, attempts int
	for _, m := range r.fleet {
		ingested, slots, cores = ingested+float64(m.record.IngestedBytes), slots+m.record.Slots, cores+m.cores()
		for _, a := range m.record.Attempts {
			if attempts++; !a.Acknowledged.IsZero() {
				jobs, merged = jobs+1, merged+float64(a.InputBytes)
			}
		}
	}
	fmt.Fprintf(r, "%d machines with %.0f cores and %d slots ingested %.1f GB. They committed %d jobs, of %d attempts, with %.1f GB of inputs.\n",
		len(r.fleet), cores, slots, ingested/1e9, jobs, attempts, merged/1e9)
	r.printChecks()
	r.table("Seconds from the start of each phase until so many machines had finished it. Deleting is timed from the start of merging.",
		"Phase", "Half", "90%", "The last", "The tail")
	for _, p := range []phase{r.writing, r.merging, r.freeing} {
		if len(p.ends) == 0 {
			r.row("%s | | | did not end |", p.name)
			continue
		}
		r.row("%s | %.1f | %.1f | %.1f | %.1f", p.name, p.until(50).seconds(), p.until(90).seconds(), p.until(100).seconds(), Span{p.at(90), p.at(100)}.seconds())
	}
}

func (r *run) printChecks() {
	var planned, fed, cells int
	var rows uint64
	for _, m := range r.fleet {
		planned, cells, rows = max(planned, m.record.PlannedCells), cells+m.record.CheckedCells, rows+m.record.CheckedRows
		if big := m.record.BigCell; big != nil {
			fed += len(big.Fed)
		}
	}
	fmt.Fprintf(r, "They read back %d of the %d cells, and found their %d rows right.\n", cells, cmp.Or(fed, planned), rows)
}

// printRates sets the rate of merging beside the controls', and shows what any fault did to it.
func (r *run) printRates() {
	const step = 20 * time.Second
	controls, whole := map[string]float64{}, r.merging.until(100)
	steps := make([]struct{ bytes, slowestVerdict float64 }, whole.To.Sub(whole.From)/step+1)
	var merged float64
	for _, m := range r.fleet {
		for name, rate := range m.record.Controls {
			controls[name] += rate
		}
		for _, a := range m.record.Attempts {
			if !a.Acknowledged.IsZero() {
				s := &steps[max(a.Acknowledged.Sub(whole.From), 0)/step]
				s.bytes, s.slowestVerdict = s.bytes+float64(a.InputBytes), max(s.slowestVerdict, a.Acknowledged.Sub(a.Ended).Seconds())
				merged += float64(a.InputBytes)
			}
		}
	}
	r.table("The inputs that all the machines merged.", "When", "GB/s", "The slowest verdict, s")
	for _, name := range slices.Sorted(maps.Keys(controls)) {
		r.row("%s | %.2f |", name, controls[name]/1e9)
	}
	r.row("The whole of the merging | %.2f |", merged/1e9/whole.seconds())
	for i, s := range steps {
		r.row("From second %d | %.2f | %.1f", i*int(step.Seconds()), s.bytes/1e9/step.Seconds(), s.slowestVerdict)
	}
}

func (r *run) printRequests() {
	all := map[string]map[time.Duration]uint64{}
	add := func(kind string, took time.Duration, n uint64) {
		if all[kind] == nil {
			all[kind] = map[time.Duration]uint64{}
		}
		all[kind][took] += n
	}
	for _, m := range r.fleet {
		for kind, counts := range m.record.Requests {
			for took, n := range counts {
				add(kind, took, n)
			}
		}
		for _, a := range m.record.Attempts {
			for i, took := range a.stages() {
				add(fmt.Sprintf("Job, step %d: %s", i+1, stageNames[i]), took, 1)
			}
		}
	}
	r.table("Single requests, in milliseconds.", "Request", "Count", "Median", "p99", "Slowest")
	for _, kind := range slices.Sorted(maps.Keys(all)) {
		times := slices.Sorted(maps.Keys(all[kind]))
		var total uint64
		upTo := make([]uint64, len(times))
		for i, took := range times {
			total += all[kind][took]
			upTo[i] = total
		}
		ms := func(percent uint64) float64 {
			i, _ := slices.BinarySearch(upTo, (total*percent+99)/100)
			return 1000 * times[i].Seconds()
		}
		r.row("%s | %d | %.1f | %.1f | %.1f", kind, total, ms(50), ms(99), ms(100))
	}
}

func (r *run) printMachines() {
	r.table("The machines, from the start of each phase until 90% had finished it. Shares are of their cores' time, and rates are of one machine.",
		"Phase", "Machines", "Busy (in the kernel)", "Waiting for the disk", "Taken by the host", "Idle", "Sent MB/s", "Disk: read and written MB/s, busy", "Core seconds by program")
	for _, p := range []phase{r.writing, r.merging} {
		r.printUse(p, "The fleet", r.fleet...)
		for _, m := range r.others {
			r.printUse(p, m.name, m)
		}
	}
}

func (r *run) printUse(p phase, name string, machines ...*machine) {
	span, used, cores := p.until(90), map[string]float64{}, 0.0
	for _, m := range machines {
		cores += m.cores()
		for name, count := range m.used(span) {
			used[name] += count
		}
	}
	percent := func(name string) float64 { return 100 * used[name] / cores / span.seconds() }
	rate := func(name string) float64 { return used[name] / float64(len(machines)) / span.seconds() }
	var programs []string
	for _, name := range slices.SortedFunc(maps.Keys(used), func(a, b string) int { return cmp.Compare(used[b], used[a]) }) {
		if program, ok := strings.CutPrefix(name, programMark); ok && used[name] >= used[cpuBusy]/100 {
			programs = append(programs, fmt.Sprintf("%s %.0f", program, used[name]))
		}
	}
	r.row("%s | %s | %.0f%% (%.0f%%) | %.0f%% | %.0f%% | %.0f%% | %.0f | %.0f, %.0f, %.0f%% | %s", p.name, name,
		percent(cpuBusy), percent(cpuKernel), percent(cpuForDisk), percent(cpuStolen), max(100-percent(cpuBusy)-percent(cpuForDisk)-percent(cpuStolen), 0),
		rate(sentMB), rate(diskReadMB), rate(diskWriteMB), 100*rate(diskBusy), strings.Join(programs, ", "))
}

func (r *run) printSlots() {
	span := r.merging.until(90)
	var spent [len(stageNames)]time.Duration
	var slotSeconds float64
	for _, m := range r.fleet {
		slotSeconds += float64(m.record.Slots) * span.seconds()
		for _, a := range m.record.Attempts {
			from := a.began()
			for i, took := range a.stages() {
				spent[i] += span.overlap(Span{from, from.Add(took)})
				from = from.Add(took)
			}
		}
	}
	r.table("The slots' time, until 90% of the machines had finished merging.", "A slot was", "Share")
	idle := 100.0
	for i, name := range stageNames {
		percent := 100 * spent[i].Seconds() / slotSeconds
		r.row("%s | %.1f%%", name, percent)
		idle -= percent
	}
	r.row("without a job | %.1f%%", max(idle, 0))
}

// printLast sets the last machines of each phase beside the middle one, to tell a slower machine from one that had more work.
func (r *run) printLast() {
	r.table("The three machines that finished last, below the middle one.",
		"Phase", "Machine", "Finished, s", "GB", "Busy core seconds for each GB", "Taken by the host, or waiting for the disk", "Its last job")
	for _, p := range []phase{r.writing, r.merging} {
		n := len(p.machines)
		for _, i := range slices.Compact([]int{n / 2, max(n-3, n/2), max(n-2, n/2), n - 1}) {
			m, span := p.machines[i], Span{p.began, p.ends[i]}
			bytes, last := m.record.IngestedBytes, ""
			if p.name == r.merging.name {
				bytes = 0
				for _, a := range m.record.Attempts {
					if bytes += a.InputBytes; a.Acknowledged.Equal(span.To) {
						last = fmt.Sprintf("%.0f MB, begun at %.1f s", float64(a.InputBytes)/1e6, a.began().Sub(p.began).Seconds())
					}
				}
			}
			used, gb := m.used(span), float64(bytes)/1e9
			r.row("%s | %s | %.1f | %.2f | %.0f | %.0f%% | %s", p.name, m.name, span.seconds(), gb, used[cpuBusy]/gb,
				100*(used[cpuStolen]+used[cpuForDisk])/m.cores()/span.seconds(), last)
		}
	}
}
