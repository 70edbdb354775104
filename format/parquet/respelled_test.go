package parquet

import "testing"

func TestEachEnginesSpellingOfANameIsKnown(t *testing.T) {
	for spelled, name := range map[string]string{
		"CO₂_x20ppm": "CO₂ ppm", "CO_x2082_x20ppm": "CO₂ ppm", "_1st": "1st", "_²": "²", "a_x1F600": "a😀", "a_xD83D_xDE00": "a😀", "a_x5F_x2Eb": "a_x5F.b",
	} {
		if !isRespelling(spelled, name) {
			t.Errorf("%q is not taken for %q", spelled, name)
		}
	}
	for spelled, name := range map[string]string{"a_x20c": "a b", "a_x20b_": "a b", "a": "a b", "other": ""} {
		if isRespelling(spelled, name) {
			t.Errorf("%q is taken for %q", spelled, name)
		}
	}
}
