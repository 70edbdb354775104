package columns

import "strings"

// closedToEarlierReaders gives the options of a table that has dropped columns an empty tie. That changes nothing for the
// releases that hide such columns. Those that would show them know no ties, and so refuse the options.
func (s *Schema) closedToEarlierReaders(options string) string {
	if len(s.Dropped) == 0 || s.Ties != (Ties{}) {
		return options
	}
	return strings.TrimSuffix(options, "}") + `,"window_seconds":0}`
}

// OptionsForReaders closes the options of a table from which the fourth release has dropped columns. It leaves any others as they are.
func OptionsForReaders(spec Spec) string {
	options := spec.GetFormatOptions()
	if !strings.HasPrefix(spec.GetSchema(), `{"evolved":true,"dropped":[`) || strings.HasSuffix(options, `,"window_seconds":0}`) {
		return options
	}
	s, err := LoadDeclaration(spec)
	if err != nil {
		return options
	}
	return s.closedToEarlierReaders(s.options().String())
}
