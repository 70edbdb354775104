package parquet_test

import (
	"strings"
	"testing"
)

func TestStoredTextThatIsNotUTF8IsNotMergedWithSoundRows(t *testing.T) {
	t.Parallel()
	for hosts, want := range map[string]string{
		"sound caf\xe9":         `its column "host" has text that is not UTF-8`,
		"sound caf\xe9 th\xe9":  "its neighbours' column",
		"caf\xe9 th\xe9":        "",
		"sound caf\xc3\xa9 thé": "",
	} {
		tb := gaugeTable(false)
		tb.rewrite = nil
		for host := range strings.SplitSeq(hosts, " ") {
			tb.mustIngest(t, fileOf(t, gauge{Host: host}))
		}
		if _, err := tb.tryMerge(tb.runs); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("a merge of %q gives %v", hosts, err)
		}
		if want == "" {
			continue
		}
		if tb.scanStrictly(t) == nil {
			t.Error("a check of the contents found nothing")
		}
		tb.deleteRows(t, "host != 'sound'", "", "")
		if _, err := tb.tryMerge(tb.runs); err != nil {
			t.Errorf("a deletion of that text gives %v", err)
		}
	}
}
