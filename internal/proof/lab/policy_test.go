package lab

import "testing"

func TestPolicyStreamsRunAndVerify(t *testing.T) {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	fields, err := runBench(t, "policy", "--streams uneven-300,ten-runs --shrink 1024")
	if err != nil {
		t.Fatal(err)
	}
	streams, _ := fields["streams"].(map[string]any)
	uneven, _ := streams["uneven-300"].(map[string]any)
	ten, _ := streams["ten-runs"].(map[string]any)
	// How far the merges have come depends on the machine, but not that rows were merged and read back.
	if fields["verified"] != true || uneven["digit_sum"] != 3.0 || uneven["rewrite"] == 0.0 || ten["rewrite"] == nil || ten["rewrite"].(float64) > 1.05 {
		t.Errorf("the report is %v", fields)
	}
}
