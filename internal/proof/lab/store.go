package lab

import (
	"cmp"
	"errors"
	"flag"
	"fmt"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/lab/distant"
)

const (
	localStore   = "local"
	distantStore = "distant"
)

// storeFlags choose the store of a scenario that has real files.
type storeFlags struct {
	kind  string
	model distant.Model
	// modelFlags are the names of those that only the distant store has.
	modelFlags []string
}

func (s *storeFlags) bind(f *flag.FlagSet) {
	f.StringVar(&s.kind, "store", cmp.Or(s.kind, localStore), `local, which is "tamp store", or distant, a model of S3 in memory`)
	s.model = distant.S3()
	s.modelFlags = s.model.Bind(f)
}

func (s *storeFlags) check(given map[string]bool) error {
	switch s.kind {
	case distantStore:
		return s.model.Check()
	case localStore:
		for _, name := range s.modelFlags {
			if given[name] {
				return fmt.Errorf("--%s needs --store distant", name)
			}
		}
		return nil
	}
	return errors.New("--store must be local or distant")
}

// billedTo returns the keys by which the distant store knows a kind of caller.
func billedTo(caller string) local.Credentials {
	return local.Credentials{AccessKey: caller, SecretKey: "unchecked"}
}

type storeReport struct {
	Store      string                   `json:"store"`
	Partitions int                      `json:"store_partitions,omitempty"`
	Bill       map[string]distant.Usage `json:"store_bill,omitempty"`
}

// reportStore closes the bill, unless a scenario has done so before its checks.
func (b *bench) reportStore() {
	switch store := b.cluster.distant; {
	case b.report.storeReport != nil || !b.scenario.realFiles:
	case store != nil:
		b.report.storeReport = &storeReport{b.store.model.String(), store.Partitions(), store.Bill()}
	case b.cluster.local != nil:
		b.report.storeReport = &storeReport{Store: "tamp store"}
	default:
		b.report.storeReport = &storeReport{Store: b.cluster.settings.GetStore().GetEndpoint()}
	}
}
