package metadata

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var filters = map[string]string{
	`true`: "",
	`{"type":"eq","term":"n","value":9007199254740993}`:                                                        "n = 9007199254740993",
	`{"type":"lt","left":{"type":"reference","id":1},"right":{"type":"literal","value":2}}`:                    "n < 2",
	`{"type":"lt","left":1,"right":{"type":"reference","name":"n"}}`:                                           "",
	`{"type":"eq","left":"s","right":"s"}`:                                                                     "",
	`{"type":"eq","left":{"type":"reference","name":"n"},"right":{"type":"reference","name":"n"}}`:             "",
	`{"type":"in","child":{"type":"reference","name":"N"},"values":{"data-type":"long","values":[1,2]}}`:       "n IN (1, 2)",
	`{"type":"not","child":{"type":"eq","term":"n","value":1}}`:                                                "n != 1 OR n IS NULL",
	`{"type":"and","left":{"type":"is-nan","term":"n"},"right":{"type":"not-null","term":"s"}}`:                "s IS NOT NULL",
	`{"type":"not","child":{"type":"and","left":{"type":"is-nan"},"right":{"type":"not-null","term":"s"}}}`:    "",
	`{"type":"or","left":{"type":"is-null","term":"a.b"},"right":{"type":"is-null","term":"s"}}`:               "",
	`{"type":"not","child":{"type":"lt","term":"n","value":1}}`:                                                "n >= 1 OR n IS NULL",
	`{"type":"not","child":{"type":"not","child":{"type":"lt","term":"n","value":1}}}`:                         "n < 1",
	`{"type":"not","child":{"type":"or","left":{"type":"gt","term":"n","value":1},"right":{"type":"is-nan"}}}`: "(n <= 1 OR n IS NULL)",
	`{"type":"not","child":{"type":"gt-eq","term":"f","value":1}}`:                                             "",
	`{"type":"not-in","term":"f","values":[0.0,1]}`:                                                            "f NOT IN (1) OR f IS NULL",
	`{"type":"not","child":{"type":"eq","term":"f","value":-0.0}}`:                                             "",
	`{"type":"lt","term":"f","value":0}`:                                                                       "f <= 0",
	`{"type":"gt","term":"f","value":-0}`:                                                                      "f >= -0",
	`{"type":"lt","term":"n","value":0}`:                                                                       "n < 0",
	`{"type":"starts-with","term":"s","value":"az"}`:                                                           "s >= 'az' AND s < 'a{'",
	`{"type":"eq","term":{"type":"transform","transform":"bucket[4]","term":"n"},"value":1}`:                   "",
	`{"type":"eq","term":"b","value":"00FF"}`:                                                                  "b = x'00ff'",
	`{"type":"eq","term":"missing","value":1}`:                                                                 "lacks",
	`{"term":"n"}`: "no type",
}

func translate(t *testing.T, filter string) string {
	t.Helper()
	shape, err := ShapeOf(&tampv1.TableSpec{FormatOptions: `{"sort_by":["n"],"columns":{"n":"INT64","s":"BYTE_ARRAY/STRING","b":"BYTE_ARRAY","d":"INT32/DATE","f":"DOUBLE"}}`})
	if err != nil {
		t.Fatal(err)
	}
	var decoded any
	decoder := json.NewDecoder(strings.NewReader(filter))
	if decoder.UseNumber(); decoder.Decode(&decoded) != nil {
		return "not JSON"
	}
	p, err := shape.Predicate(decoded, false)
	if err != nil {
		return err.Error()
	} else if p == nil {
		return ""
	}
	if _, err := shape.Bind(p); err != nil {
		t.Fatalf("%s gives a predicate that cannot be used: %v", filter, err)
	}
	return predicate.Format(p)
}

func TestAFilterNeverChoosesFewerRowsThanItShould(t *testing.T) {
	for filter, want := range filters {
		if got := translate(t, filter); got != want && (want == "" || !strings.HasSuffix(got, " "+want)) {
			t.Errorf("%s gives %q, want %q", filter, got, want)
		}
	}
}

func FuzzFilter(f *testing.F) {
	for filter := range filters {
		f.Add(filter)
	}
	f.Fuzz(func(t *testing.T, filter string) { translate(t, filter) })
}
