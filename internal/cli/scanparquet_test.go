package cli

import (
	"encoding/json"
	"testing"
)

func TestARowIsPrintedAsAnyOtherJSON(t *testing.T) {
	row := map[string]any{
		"z": int64(-1), "a<\n": "é\"\\\x01\x7f\u2028<", "n": json.Number("1e-7"), "bytes": []byte{0xff}, "none": nil, "yes": true,
		"list": []any{map[string]any{"b": uint64(1 << 63), "a": []any{}}, map[string]any{}},
	}
	want, wantErr := appendJSON(nil, row)
	var encoder rowEncoder
	for range 2 {
		if got, err := encoder.line(row); err != nil || wantErr != nil || string(got) != string(want) {
			t.Errorf("got %s, %v; want %s, %v", got, err, want, wantErr)
		}
	}
}

func TestALongValueOfControlCharactersIsPrintedInBase64(t *testing.T) {
	if short := string(appendField(nil, "value", []byte{0})); short != `"value":"\u0000"` {
		t.Errorf("a short one is %s", short)
	}
	if long := appendField(nil, "value", make([]byte, 3<<20)); len(long) != len(`"value_base64":""`)+4<<20 {
		t.Errorf("a long one takes %d bytes", len(long))
	}
}
