//go:build nextlevel

package wire

// Level is the highest level that this build knows.
const Level = ReleaseLevel + 1
