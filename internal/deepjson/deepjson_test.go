package deepjson

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

type tree struct {
	Name string `json:"name"`
	Kids []tree `json:"kids"`
}

func (t *tree) read(r *Reader) {
	r.Object(t, Nested{"kids": func() { t.Kids = List(r, (*tree).read) }})
}

func FuzzReadsAsTheStandardLibraryDoes(f *testing.F) {
	f.Add(`{"name":"a","KIDS":[{"kids":[],"other":[1,{}]},null,{"name":"\u00e9"}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var got, want tree
		_ = Read([]byte(text), new(tree).read) // It must only end.
		if json.Unmarshal([]byte(text), &want) != nil || strings.Count(text, "{") >= MaxDepth {
			return
		}
		plain, _ := json.Marshal(want) // The two differ on a repeated member.
		if err := Read(plain, got.read); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%s gives %v and %v", plain, got, err)
		}
	})
}

func TestDepthIsBoundedHoweverAMemberIsSpelled(t *testing.T) {
	for _, key := range []string{"kids", "KIDS", `\u212aids`} {
		for depth, fits := range map[int]bool{MaxDepth: true, MaxDepth + 1: false} {
			text := strings.Repeat(`{"`+key+`":[`, depth) + strings.Repeat("]}", depth)
			if err := Read([]byte(text), new(tree).read); fits != (err == nil) {
				t.Errorf("%d levels of %s give %v", depth, key, err)
			}
		}
	}
}
