package tampv1

// RefusesDoubts reports whether the refusals of the safe defaults hold for a table, as GetTable or a listing has described it.
func (x *Table) RefusesDoubts() bool { return x.GetSpec().GetSafeDefaults() || x.GetSafeRefusals() }
