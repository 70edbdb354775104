package chain

import (
	"fmt"
	"strconv"
	"strings"
)

// maxTurn is beyond any chain's life. A higher turn is a stray's, which would otherwise leave none to claim.
const maxTurn = 1 << 46

// A Name is that of a claim or a link. Names compare as strings, and "" is below all.
type Name string

func nameOf(turn, random, number uint64) Name {
	return Name(fmt.Sprintf("%016x-%016x-%08x", turn, random, number))
}

// Claim returns the name that begins a turn.
func Claim(turn, random uint64) Name { return nameOf(turn, random, 0) }

func (n Name) parts() (turn, random, number uint64) {
	first, rest, _ := strings.Cut(string(n), "-")
	second, third, _ := strings.Cut(rest, "-")
	// A part that does not parse does not format back to the same text.
	turn, _ = strconv.ParseUint(first, 16, 64)
	random, _ = strconv.ParseUint(second, 16, 64)
	number, _ = strconv.ParseUint(third, 16, 32)
	return turn, random, number
}

// Valid reports whether Tamp could have made the name.
func (n Name) Valid() bool { return n == nameOf(n.parts()) && n.Turn() <= maxTurn }

// Turn returns the name's turn, or 0 for "".
func (n Name) Turn() uint64 {
	turn, _, _ := n.parts()
	return turn
}

// Number counts the links of a turn from 1. A claim's is 0.
func (n Name) Number() uint64 {
	_, _, number := n.parts()
	return number
}

// Claim returns the claim that began the name's turn.
func (n Name) Claim() Name {
	turn, random, _ := n.parts()
	return Claim(turn, random)
}

// Next returns the name of the link that follows in the same turn.
func (n Name) Next() Name {
	turn, random, number := n.parts()
	return nameOf(turn, random, number+1)
}

func (n Name) previous() Name {
	turn, random, number := n.parts()
	return nameOf(turn, random, number-1)
}

func (n Name) checkpoint() string { return string(n) + ".checkpoint" }

func (n Name) piece(k int) string { return fmt.Sprintf("%s.piece-%06d", n, k) }

// ownerOf returns the claim or link that an object of a shard's folder is, or belongs to.
func ownerOf(object string) (owner Name, ours bool) {
	name, suffix, _ := strings.Cut(object, ".")
	owner = Name(name)
	k, _ := strconv.Atoi(strings.TrimPrefix(suffix, "piece-"))
	beside := owner.Number() > 0 && (object == owner.checkpoint() || k >= 0 && object == owner.piece(k))
	return owner, owner.Valid() && (object == name || beside)
}
