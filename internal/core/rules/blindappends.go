package rules

import tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"

// AppendsBlindly reports whether a table takes an engine's appends whatever has happened since that engine's load.
// safeRefusals is as in tampv1.Table.
func AppendsBlindly(spec *tampv1.TableSpec, safeRefusals bool) bool {
	return spec.GetIceberg().GetBlindAppends() || !spec.GetSafeDefaults() && !safeRefusals
}
