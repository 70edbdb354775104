package sim

import "testing"

func TestDisasters(t *testing.T) {
	summary := runSeeds(t, "1-100", RunDisasters)
	if summary == nil {
		return
	}
	states := []string{}
	for _, d := range disasters() {
		states = append(states, "disaster: "+d.name)
	}
	demandStates(t, summary, states)
}
