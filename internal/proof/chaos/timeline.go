package chaos

import (
	"bytes"
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/proof/check"
)

// The timeline's layout, in pixels.
const (
	plotLeft, plotWidth = 130.0, 1200.0
	latencyTop          = 70.0
	decadeHeight        = 44.0
	decades             = 5 // From 0.1 ms to 10 s.
	rateTop             = latencyTop + decades*decadeHeight + 40
	rateHeight          = 100.0
	lanesTop            = rateTop + rateHeight + 40
	laneHeight          = 17.0
	columns             = 300
)

var effectColors = [...]string{
	check.Effect_EFFECT_NONE:     "#8c8c8c",
	check.Effect_EFFECT_FAILOVER: "#e69f00",
	check.Effect_EFFECT_OUTAGE:   "#c0392b",
	check.Effect_EFFECT_OVERLOAD: "#9b59b6",
	check.Effect_EFFECT_CLIENT:   "#009e73",
}

// A timeline is an SVG image in the making.
type timeline struct {
	bytes.Buffer
	span
	bottom float64
}

// drawTimeline shows commit latency and jobs/s over a lane for each kind of fault.
func drawTimeline(r *report, f facts, seen *survey) []byte {
	kinds := slices.Sorted(maps.Keys(r.FaultsByKind))
	t := &timeline{span: span{f.Began, f.Ended + min(f.Ended-f.Began, time.Minute)/6}, bottom: lanesTop + laneHeight*float64(len(kinds))}
	fmt.Fprintf(t, `<svg xmlns="http://www.w3.org/2000/svg" width="%g" height="%g" font-family="sans-serif" font-size="12">`+"\n", plotLeft+plotWidth+30, t.bottom+50)
	t.box(0, 0, plotLeft+plotWidth+30, t.bottom+50, "#ffffff", 1)
	t.text(plotLeft, 24, "start", fmt.Sprintf("Seed %d. Nodes: %d, shards: %d, replicas: %d. %g jobs/s offered, real files. %d faults, %d results acknowledged, %d violations.",
		r.Seed, r.Nodes, r.Shards, r.Replicas, r.Rate, r.Faults, r.Acknowledged, r.Violations))
	t.drawFaults(seen.periods, kinds)
	t.drawTimeAxis()
	byColumn := make([][]span, columns)
	for _, a := range seen.results() {
		if t.from <= a.commit.to && a.commit.to < t.to {
			i := (a.commit.to - t.from) * columns / t.length()
			byColumn[i] = append(byColumn[i], a.commit)
		}
	}
	t.drawLatency(byColumn)
	t.drawRate(byColumn, r.Rate)
	t.WriteString("</svg>\n")
	return t.Bytes()
}

func (t *timeline) x(at time.Duration) float64 {
	return plotLeft + plotWidth*min(max(float64(at-t.from)/float64(t.length()), 0), 1)
}

func (t *timeline) box(x, y, width, height float64, color string, opacity float64) {
	fmt.Fprintf(t, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s" fill-opacity="%g"/>`+"\n", x, y, width, height, color, opacity)
}

func (t *timeline) text(x, y float64, anchor, text string) {
	fmt.Fprintf(t, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="#222222">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (t *timeline) rule(y float64, label, color string) {
	t.box(plotLeft, y, plotWidth, 1, color, 1)
	t.text(plotLeft-8, y+4, "end", label)
}

func (t *timeline) drawTimeAxis() {
	step := time.Second
	for _, times := range []int{5, 2, 3, 2, 5, 2, 6} {
		if t.length() > 20*step {
			step *= time.Duration(times)
		}
	}
	for at := t.from.Truncate(step) + step; at < t.to; at += step {
		t.box(t.x(at), t.bottom, 1, 6, "#222222", 1)
		t.text(t.x(at), t.bottom+20, "middle", fmt.Sprintf("%g s", at.Seconds()))
	}
}

func (t *timeline) drawFaults(periods []period, kinds []string) {
	t.text(plotLeft, lanesTop-10, "start", "Faults, until recovery")
	for effect, name := range []string{"no effect on time bounds", "failover", "outage", "overload", "client"} {
		x := plotLeft + plotWidth - 90*float64(effect) - 170
		t.box(x, lanesTop-20, 10, 10, effectColors[effect], 1)
		t.text(x+14, lanesTop-10, "start", name)
	}
	for lane, kind := range kinds {
		y := lanesTop + laneHeight*float64(lane)
		t.box(plotLeft, y+laneHeight/2, plotWidth, 1, "#eeeeee", 1)
		t.text(plotLeft-8, y+12, "end", kind)
	}
	for _, p := range periods {
		if p.effect == check.Effect_EFFECT_NO_STORE { // It is too short to end the store lease.
			p.effect = check.Effect_EFFECT_NONE
		}
		x, color := t.x(p.from), effectColors[min(int(p.effect), len(effectColors)-1)]
		width := max(t.x(p.to)-x, 2)
		if lane := slices.Index(kinds, p.kind); lane >= 0 {
			y := lanesTop + laneHeight*float64(lane)
			t.box(x, y+2, width, laneHeight-4, color, 1)
			t.text(x+width+3, y+12, "start", p.target)
		}
		// Faults of the coordinators also shade the plots.
		if p.effect != check.Effect_EFFECT_NONE && p.effect != check.Effect_EFFECT_CLIENT && (p.kind != "" || p.effect == outage) {
			t.box(x, latencyTop, width, rateTop+rateHeight-latencyTop, color, 0.12)
		}
	}
}

func (t *timeline) drawLatency(byColumn [][]span) {
	y := func(ms float64) float64 { return latencyTop + decadeHeight*min(max(4-math.Log10(ms), 0), decades) }
	t.text(plotLeft, latencyTop-12, "start", "Commit latency with retries, at the verdict: median (dark) to longest (light)")
	for i, label := range []string{"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"} {
		t.rule(y(math.Pow10(i-1)), label, "#dddddd")
	}
	t.rule(y(3000), "bound on p99, 3 s", "#c0392b")
	for i, commits := range byColumn {
		if len(commits) > 0 {
			l, x := latencyOf(commits), plotLeft+plotWidth*float64(i)/columns
			t.box(x, y(l.Max), plotWidth/columns-1, y(l.P50)-y(l.Max), "#7fb8dc", 1)
			t.box(x, y(l.P50)-1, plotWidth/columns-1, 3, "#004c7a", 1)
		}
	}
}

func (t *timeline) drawRate(byColumn [][]span, offered float64) {
	const most = 3 // Times the offered rate.
	t.text(plotLeft, rateTop-10, "start", "Verdicts a second")
	for times := range most + 1 {
		t.rule(rateTop+rateHeight*float64(most-times)/most, fmt.Sprintf("%g", offered*float64(times)), "#dddddd")
	}
	for i, commits := range byColumn {
		rate := float64(len(commits)) * columns / t.length().Seconds()
		height := rateHeight * min(rate/offered/most, 1)
		t.box(plotLeft+plotWidth*float64(i)/columns, rateTop+rateHeight-height, plotWidth/columns-1, height, "#004c7a", 1)
	}
}
