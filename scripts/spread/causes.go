package main

import (
	"regexp"
	"slices"
	"strings"
)

var (
	speaker    = regexp.MustCompile(`^=== (?:RUN|PAUSE|CONT|NAME) +(\S*)`)
	verdict    = regexp.MustCompile(`^ *--- (PASS|FAIL|SKIP): (\S+)`)
	firstCrash = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)
)

// causes takes the output of a test that failed under -test.v. It returns each failed subtest's name with what that printed,
// or the start of a crash, since the whole output can be far above the end of a long run's log.
func causes(output string) string {
	printed, current := map[string][]string{}, ""
	var failed []string
	for line := range strings.Lines(output) {
		if match := speaker.FindStringSubmatch(line); match != nil {
			current = match[1]
		} else if match := verdict.FindStringSubmatch(line); match == nil {
			printed[current] = append(printed[current], line)
		} else if current = ""; match[1] == "FAIL" {
			failed = append(failed, match[2])
		}
	}
	var text strings.Builder
	for _, name := range failed {
		onlyThroughSubtests := len(printed[name]) == 0 && slices.ContainsFunc(failed, func(other string) bool { return strings.HasPrefix(other, name+"/") })
		if !onlyThroughSubtests {
			text.WriteString("  " + name + "\n" + excerpt(printed[name]))
		}
	}
	if at := firstCrash.FindStringIndex(output); at != nil {
		text.WriteString(excerpt(slices.Collect(strings.Lines(output[at[0]:]))))
	} else if len(failed) == 0 {
		text.WriteString(excerpt(slices.Collect(strings.Lines(output))))
	}
	return text.String()
}

// excerpt keeps both ends, since some tests print logs before their error and others after it.
func excerpt(lines []string) (text string) {
	const eachEnd, longestLine = 15, 400
	if len(lines) > 2*eachEnd {
		lines = slices.Concat(lines[:eachEnd], []string{"    ..."}, lines[len(lines)-eachEnd:])
	}
	for _, line := range lines {
		line = strings.TrimRight(line, "\n")
		text += "  " + strings.ToValidUTF8(line[:min(len(line), longestLine)], "") + "\n"
	}
	return text
}
