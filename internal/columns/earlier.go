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
