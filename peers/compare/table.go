package main

import (
	"fmt"
	"slices"
	"strings"
)

// table gives each system's runs in Markdown, and its ratios to the PostgreSQL
// peers. A ratio is taken within a round, since the machine drifts between rounds.
func table(systems []*system) string {
	jobs := func(f figures) float64 { return f.JobsPerS }
	p99 := func(f figures) float64 { return f.Commit.P99 }
	bases := slices.DeleteFunc(slices.Clone(systems), func(s *system) bool { return !strings.HasPrefix(s.name, "postgres") })

	head := []string{"System", "Jobs/s, each round", "Commit p99 in ms, each round"}
	for _, base := range bases {
		head = append(head, "Jobs/s to "+base.name, "p99 to "+base.name)
	}
	rows := [][]string{head, slices.Repeat([]string{"---"}, len(head))}
	for _, s := range systems {
		row := []string{s.name, s.each("%.0f", jobs), s.each("%.1f", p99)}
		for _, base := range bases {
			row = append(row, s.ratio(base, jobs, slices.Min), s.ratio(base, p99, slices.Max))
		}
		rows = append(rows, row)
	}
	var b strings.Builder
	for _, row := range rows {
		b.WriteString("| " + strings.Join(row, " | ") + " |\n")
	}
	return b.String() + "\nA ratio is the median of the rounds, with the worst round in brackets.\n"
}

func (s *system) each(format string, figure func(figures) float64) string {
	var cells []string
	for _, f := range s.runs {
		cells = append(cells, fmt.Sprintf(format, figure(f)))
	}
	return strings.Join(cells, " / ")
}

func (s *system) ratio(base *system, figure func(figures) float64, worst func([]float64) float64) string {
	var ratios []float64
	for round, f := range s.runs {
		ratios = append(ratios, figure(f)/figure(base.runs[round]))
	}
	slices.Sort(ratios)
	n := len(ratios)
	return fmt.Sprintf("%.2f (%.2f)", (ratios[(n-1)/2]+ratios[n/2])/2, worst(ratios))
}
