package lab

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/dev/local"
	"github.com/quarrystone/tamp/internal/proof/lab/distant"
	"github.com/quarrystone/tamp/internal/proof/lab/outside"
)

const (
	localStore   = "local"
	distantStore = "distant"
	noStore      = "none"
)

// storeFlags choose the store of a scenario that has one.
type storeFlags struct {
	// packs gives the tables packs, and halfPacked every second one.
	packs, halfPacked bool
	kind              string
	model             distant.Model
	madeUp            bool
	// modelFlags are the names of those that only the distant store has.
	modelFlags []string
}

func (s *storeFlags) bind(f *flag.FlagSet) {
	f.StringVar(&s.kind, "store", cmp.Or(s.kind, localStore), `local, which is "tamp store"; distant, a model of S3 in memory; or minio or seaweedfs, from the PATH`)
	s.model = distant.S3()
	s.modelFlags = s.model.Bind(f)
}

// bindMadeUp is for a scenario whose files do not exist. Only the distant store can pretend that they do.
func (s *storeFlags) bindMadeUp(f *flag.FlagSet) {
	s.madeUp = true
	f.StringVar(&s.kind, "store", noStore, "none, or distant: a model of S3 in memory that has the chain, and zeros for each job's output")
	s.model = distant.S3()
	s.model.Limits = distant.Unlimited
	s.modelFlags = s.model.Bind(f)
}

func (s *storeFlags) check(given map[string]bool) error {
	others := []string{localStore, outside.MinIO, outside.SeaweedFS}
	if s.madeUp {
		others = []string{noStore}
	}
	switch {
	case s.kind == distantStore:
		return s.model.Check()
	case slices.Contains(others, s.kind):
		for _, name := range s.modelFlags {
			if given[name] {
				return fmt.Errorf("--%s needs --store distant", name)
			}
		}
		return nil
	}
	return fmt.Errorf("--store must be %s or distant", strings.Join(others, ", "))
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
	case b.report.storeReport != nil || !b.scenario.realFiles && store == nil:
	case store != nil:
		b.report.storeReport = &storeReport{b.store.model.String(), store.Partitions(), store.Bill()}
	case b.cluster.outside != nil:
		b.report.storeReport = &storeReport{Store: b.store.kind}
	case b.cluster.local != nil:
		b.report.storeReport = &storeReport{Store: "tamp store"}
	default:
		b.report.storeReport = &storeReport{Store: b.cluster.settings.GetStore().GetEndpoint()}
	}
}
