package columns

import (
	"fmt"
	"slices"
)

// join returns the narrowest field that holds the values of both. That is declared itself if it does, or else a new one.
func (a *admission) join(declared, own *Field, path string) (*Field, error) {
	if a.mode != Converted && own.ID != NoID && declared.ID != NoID && own.ID != declared.ID {
		return nil, fmt.Errorf("column %q has field id %d, but the table's has %d", path, own.ID, declared.ID)
	}
	if own.Untyped() || declared.Untyped() {
		return a.joinUntyped(declared, own, path)
	}
	if declared.Kind != own.Kind || declared.Size > 0 && own.Size > 0 && declared.Size != own.Size {
		return nil, otherType(path, own, declared)
	}
	if a.compare && declared.meaning() != own.meaning() {
		return nil, otherMeaning(path, own.meaning(), declared.meaning())
	}
	out := *declared
	out.Nullable, out.Size = declared.Nullable || own.Nullable, min(declared.Size, own.Size)
	var err error
	if out.ID == NoID && own.ID != NoID {
		var numbered *Field
		if numbered, err = a.newField(&Field{ID: own.ID}, path, false); err != nil {
			return nil, err
		}
		out.ID = numbered.ID
	}
	if declared.Kind == Leaf {
		out.Type, err = a.joinLeaves(declared, own, path)
	} else {
		out.Fields, err = a.joinParts(declared, own, path)
	}
	switch {
	case err != nil:
		return nil, err
	case a.own:
		out.Details = own.detailsAs(out.Type)
	case out.Nullable == declared.Nullable && out.Size == declared.Size && out.ID == declared.ID && out.Type == declared.Type && slices.Equal(out.Fields, declared.Fields):
		return declared, nil
	}
	return &out, nil
}

func (a *admission) joinUntyped(declared, own *Field, path string) (*Field, error) {
	if !own.Untyped() {
		typed := *own
		if declared.ID != NoID {
			typed.ID = NoID
		}
		out, err := a.newField(&typed, path, true)
		if err == nil && declared.ID != NoID {
			out.ID = declared.ID
		}
		return out, err
	}
	if declared.Nullable {
		return loosened(declared), nil
	}
	out := *loosened(declared)
	out.Nullable = true
	return &out, nil
}

// detailsAs returns the details that still apply once a field is converted to a type.
func (f *Field) detailsAs(t Type) Details {
	d := f.Details
	if t.Physical != "INT96" {
		d.Nanos, d.Zone = false, ""
	} else if f.Type.Physical != "INT96" {
		unit, zone := f.Type.Clock()
		d.Nanos, d.Zone = unit == "NANOS", zone
	}
	return d
}

func (a *admission) joinLeaves(declared, own *Field, path string) (Type, error) {
	// An extension's values mean what they do only in the type that stores them.
	if wider, ok := widerNumber(declared.Type, own.Type); ok && declared.Type != own.Type && (declared.extension() == "" || wider == declared.Type) {
		if a.isKey && !sameKeys(wider, declared.Type) || a.isKey && a.mode != Converted && !sameKeys(wider, own.Type) {
			return Type{}, fmt.Errorf("column %q is %s, stored as %s, and would order rows by other keys than the table's, which is %s; cast it to %s",
				path, own.ArrowName(), own.Type.Physical, declared.Type, declared.ArrowName())
		}
		if a.mode != Converted && wider.isLongDecimal() != own.Type.isLongDecimal() {
			return Type{}, otherType(path, own, declared)
		}
		// A decimal that is only stored in another way is no narrower.
		a.evolved = a.evolved || wider != declared.Type || a.mode == Stored && own.ArrowName() != declared.ArrowName()
		a.widened |= wideningOf(declared.Type, wider)
		if a.mode == Stored {
			a.widened |= wideningOf(own.Type, wider)
		}
		return wider, nil
	}
	if a.mode == Converted && a.gainsAnnotation(declared.Type, own.Type) {
		return declared.Type, nil
	}
	kind, zone := declared.clock()
	ownKind, ownZone := own.clock()
	// The zone of an INT96 is a detail.
	if declared.Type.Physical == "INT96" && !a.compare {
		zone = ownZone
	}
	converts := a.mode == Converted && kind != "" && kind == ownKind && (zone == "") == (ownZone == "")
	// polars reads a date64 as a time. Whether INT96 times fit another unit shows only in their values, which a merge reads.
	readAlike := !a.compare || declared.Date64 == own.Date64 && (a.mode == Merged || declared.Nanos == own.Nanos)
	same := declared.Type == own.Type && zone == ownZone && (a.mode == Converted || readAlike)
	if !converts && !same {
		return Type{}, otherType(path, own, declared)
	}
	// Where the type has a zone, another only shows the same instants otherwise.
	if _, stored := own.Type.Clock(); a.mode != Converted && a.compare && stored == "" && (declared.PandasZone == "") != (own.PandasZone == "") {
		return Type{}, fmt.Errorf("pandas reads column %q in the zone %q, but the table's in %q", path, own.PandasZone, declared.PandasZone)
	}
	return declared.Type, nil
}

// gainsAnnotation reports whether the table's type is the rows' with an annotation that Arrow lacks. A snapshot shows such a
// column without it, and its rows must fit when they are written back.
func (a *admission) gainsAnnotation(declared, own Type) bool {
	switch declared.Logical {
	case "ENUM":
		return own.Logical == "STRING" || a.ofArrow && own == Type{Physical: "BYTE_ARRAY"}
	case "BSON", "INTERVAL":
		return a.ofArrow && own == Type{Physical: declared.Physical, Length: declared.Length}
	case "TIME":
		return a.ofArrow && own.Logical == "TIME"
	}
	return false
}

// clock returns no kind for a leaf that has no unit of time.
func (f *Field) clock() (kind, zone string) {
	switch _, zone = f.Type.Clock(); {
	case f.Type.Physical == "INT96":
		return "TIMESTAMP", f.Zone
	case f.Type.Logical == "TIME", f.Type.Logical == "TIMESTAMP", f.Type.Logical == "DURATION":
		return f.Type.Logical, zone
	}
	return "", ""
}

// joinParts matches a plain struct's fields by name, and lets either side lack some. Other groups must have the same parts.
func (a *admission) joinParts(declared, own *Field, path string) (parts []*Field, _ error) {
	sameNames := slices.EqualFunc(declared.Fields, own.Fields, func(a, b *Field) bool { return a.Name == b.Name })
	if declared.Type != own.Type || !sameNames && (declared.Type.Logical != "" || declared.extension() != "") {
		return nil, otherType(path, own, declared)
	}
	unmatched := byName(own.Fields)
	for _, part := range declared.Fields {
		var err error
		if other, inner := unmatched[part.Name], path+"."+part.Name; other != nil {
			part, err = a.join(part, other, inner)
		} else {
			part, err = a.withNulls(part, inner)
		}
		if err != nil {
			return nil, err
		}
		delete(unmatched, part.Name)
		parts = append(parts, part)
	}
	fresh := slices.DeleteFunc(slices.Clone(own.Fields), func(f *Field) bool { return unmatched[f.Name] == nil })
	if err := checkCase(parts, fresh, path+"."); err != nil {
		return nil, err
	}
	for _, f := range fresh {
		part, err := a.newField(f, path+"."+f.Name, true)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func otherType(path string, own, declared *Field) error {
	has, wanted := own.ArrowName(), declared.ArrowName()
	if has == wanted {
		// Arrow has one type for both, so no cast of Arrow's can help.
		return fmt.Errorf("column %q is stored as %s, but the table's is %s; write it as the table's other files do, or give it a new name", path, own.Text(), declared.Text())
	}
	return fmt.Errorf("column %q is %s, but the table's is %s; cast it to %[3]s, or give it a new name", path, has, wanted)
}

func otherMeaning(path, own, declared string) error {
	describe := func(mark string) string {
		if mark == "" {
			return "no mark"
		}
		return fmt.Sprintf("the mark %q", shorten(mark))
	}
	return fmt.Errorf("column %q has %s, but the table's has %s, so their stored values do not mean the same; "+
		"give it the type that the table's has, or a new name", path, describe(own), describe(declared))
}
