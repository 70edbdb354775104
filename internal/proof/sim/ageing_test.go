package sim

import "testing"

func TestAgeing(t *testing.T) {
	if summary := runSeeds(t, "1-40", RunAgeing); summary != nil {
		demandStates(t, summary, []string{
			"ageing: scans of joined cells", "ageing: refused scans", "ageing: finished deletions", "ageing: refused deletions", "ageing: cutoffs",
			"ageing: drops", "ageing: refused drops", "ageing: replacements", "ageing: refused replacements", "changes followed", "a cold read", "cold start",
		})
	}
}

func TestDownsampling(t *testing.T) {
	if summary := runSeeds(t, "1-24", RunDownsampling); summary != nil {
		demandStates(t, summary, []string{
			"ageing: scans of folded rows", "ageing: scans of joined cells", "ageing: refused writes", "ageing: refused deletions",
			"ageing: finished deletions", "ageing: replacements", "a cold read",
		})
	}
}
