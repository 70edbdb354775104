package overview

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// fill puts a text in every string of a message, however deep.
func fill(m protoreflect.Message, text string) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch f := fields.Get(i); {
		case f.IsMap() && f.MapKey().Kind() == protoreflect.Uint64Kind && f.MapValue().Kind() == protoreflect.Uint64Kind:
		case f.IsMap():
			panic("fill knows no maps that can hold text")
		case f.Kind() == protoreflect.StringKind && f.IsList():
			m.Mutable(f).List().Append(protoreflect.ValueOfString(text))
		case f.Kind() == protoreflect.StringKind:
			m.Set(f, protoreflect.ValueOfString(text))
		case f.Message() != nil && f.IsList():
			fill(m.Mutable(f).List().AppendMutable().Message(), text)
		case f.Message() != nil:
			fill(m.Mutable(f).Message(), text)
		}
	}
}

func TestEveryTextOfAStatusIsWithheldOrKnownToNameNoTable(t *testing.T) {
	// These are about members, the store or the caller. A diagnosis is of a table that the caller may name.
	shown := strings.Fields(`.genesis .settings .caller .build .unfit .warnings .resources .balancer .placement .addresses .zone
		.shards[0].recovery .moving[0].recovery .shards[0].chain.settled_link .moving[0].chain.settled_link .shards[0].chain.rival .moving[0].chain.rival
		.shards[0].chain.forked_in .moving[0].chain.forked_in .shards[0].chain.no_store_lease .moving[0].chain.no_store_lease
		.shards[0].chain.left_store_after .moving[0].chain.left_store_after .shards[0].chain.forked_after .moving[0].chain.forked_after
		.shards[0].cloned_from .moving[0].cloned_from .shards[0].unmended .moving[0].unmended .detail.diagnosis`)
	node := &tampv1.NodeStatus{}
	fill(node.ProtoReflect(), "theirs")
	Confine(node, "ours/")
	_ = protorange.Range(node.ProtoReflect(), func(v protopath.Values) error {
		path := v.Path[1:].String()
		if v.Index(-1).Value.Interface() == "theirs" && !slices.ContainsFunc(shown, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
			t.Errorf("a limited credential sees %s: withhold it in Confine, or list it here", path)
		}
		return nil
	})
}
