package tableops

// TraceInSmallAnswers has each answer to a rebuild name only a few ancestors, until undo is called.
func TraceInSmallAnswers() (undo func()) {
	tracedAtOnce = 3
	return func() { tracedAtOnce = 0 }
}

// BeforeImportSends has an import call hook with each table's name after its last look at the table, until undo is called.
func BeforeImportSends(hook func(table string)) (undo func()) {
	beforeSending = hook
	return func() { beforeSending = nil }
}
