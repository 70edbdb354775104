package tampv1

// HandedOver reports whether a cluster that has imported the table may delete its files. This one can then promise them to nobody.
func (x *Table) HandedOver() bool {
	return x.GetExported() && !x.GetBorrowed() || x.GetDroppedAfterExport()
}
