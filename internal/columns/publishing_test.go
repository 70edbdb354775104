package columns

import "testing"

func TestNamesThatEnginesCannotTellApartAreNotPublished(t *testing.T) {
	named := func(name string, fields ...*Field) *Field {
		if fields == nil {
			return &Field{Name: name, Kind: Leaf, Type: Type{Physical: "INT64"}, Nullable: true}
		}
		return &Field{Name: name, Kind: Struct, Fields: fields, Nullable: true}
	}
	for i, fields := range [][]*Field{
		{named("http", named("status")), named("http_status"), named("a.b"), named("status")},
		{named("http", named("status")), named("http.status")},
		{named("s", named("A"), named("a"))},
		{named("É"), named("é")},
		{named("$path")},
		{named("s", named(""))},
	} {
		s := &Schema{Columns: fields}
		if err := s.CheckIcebergAfter(&Schema{}); (err == nil) != (i == 0) {
			t.Errorf("schema %d: %v", i, err)
		}
		if err := s.CheckIcebergAfter(s); err != nil {
			t.Errorf("schema %d, which was published already: %v", i, err)
		}
	}
}
