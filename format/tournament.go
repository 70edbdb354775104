package format

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/quarrystone/tamp/format/internal/prefix"
)

// A code describes a key by how it differs from a base, which is a key at or before it. This is offset-value coding.
// Keys are cut into words of six bytes, and a code holds the place of the first word that differs, and that word.
//
// Of two keys with one base, the one with the lesser code comes first, and the other's code is also right with that
// one as its base. So keys need to be read only when their codes are equal, however long a prefix they share.
type code uint64

const (
	sameAsBase code = 0
	exhausted  code = math.MaxUint64

	wordBytes = 6
	// A code has three fields: how many words follow the place in the longest key, the word's bytes, and their count.
	countBits  = 3
	placeShift = 8*wordBytes + countBits
	maxWords   = MaxKeyBytes/wordBytes + 1
	// keyPadding is the spare capacity that a key needs for its last word to be loaded whole.
	keyPadding = 8
)

// codeOf returns the code of a key that first differs from its base at an offset, by a greater byte or by going on.
func codeOf(key []byte, offset int) code {
	place := offset / wordBytes
	start := place * wordBytes
	count := min(len(key)-start, wordBytes)
	word := binary.BigEndian.Uint64(key[start:start+8]) &^ (math.MaxUint64 >> (8 * count))
	return code(maxWords-place)<<placeShift | code(word>>(64-placeShift)) | code(count)
}

// offset is where the word that differs begins.
func (c code) offset() int { return (maxWords - int(c>>placeShift)) * wordBytes }

// tournament is a tree of losers. It finds the least row in one comparison a level, where a heap needs two.
// Among equal keys, the first cursor wins.
type tournament struct {
	cursors []cursor
	// nodes[0] is the winner, whose base is the winner before it. Each other node holds the loser of a match, whose
	// base is that match's winner. Cursor i's first match is at (len+i)/2.
	nodes []player
}

type player struct {
	code   code
	cursor int
}

func newTournament(cursors []cursor) *tournament {
	t := &tournament{cursors: cursors, nodes: make([]player, len(cursors))}
	t.nodes[0] = t.play(1)
	return t
}

func (t *tournament) winner() *cursor { return &t.cursors[t.nodes[0].cursor] }

// repeats reports whether the winner has the key of the winner before it.
func (t *tournament) repeats() bool { return t.nodes[0].code == sameAsBase }

// play fills a subtree and returns its winner.
func (t *tournament) play(node int) (winner player) {
	if i := node - len(t.nodes); i >= 0 {
		return player{t.cursors[i].code, i}
	}
	a, b := t.play(2*node), t.play(2*node+1)
	switch {
	case a.code == b.code:
		a, b = t.breakTie(a, b)
	case b.code < a.code:
		a, b = b, a
	}
	t.nodes[node] = b
	return a
}

// replay finds the new winner after the last one moved. Its cursor's new code has the last winner as its base, and so
// has every loser on its way to the root.
func (t *tournament) replay() {
	nodes := t.nodes
	p := player{t.winner().code, nodes[0].cursor}
	for node := uint(len(nodes)+p.cursor) / 2; node > 0; node /= 2 {
		other := nodes[node]
		if other.code == p.code {
			p, nodes[node] = t.breakTie(p, other)
			continue
		}
		// The players trade places by a mask, since the processor cannot predict a branch on who wins.
		swap := 0
		if other.code < p.code {
			swap = -1
		}
		codes, cursors := (p.code^other.code)&code(swap), (p.cursor^other.cursor)&swap
		nodes[node] = player{other.code ^ codes, other.cursor ^ cursors}
		p = player{p.code ^ codes, p.cursor ^ cursors}
	}
	nodes[0] = p
}

// runnerUp returns the least code of those that lost to the winner. A next row with a lesser code wins too, and changes no match.
func (t *tournament) runnerUp() code {
	least := exhausted
	for node := (len(t.nodes) + t.nodes[0].cursor) / 2; node > 0; node /= 2 {
		least = min(least, t.nodes[node].code)
	}
	return least
}

// keepWinner is replay for such a row.
func (t *tournament) keepWinner(next code) { t.nodes[0].code = next }

// othersFollow reports whether every other cursor's key is above a key. The least of them is among those that lost to the winner.
func (t *tournament) othersFollow(key []byte) bool {
	for node := (len(t.nodes) + t.nodes[0].cursor) / 2; node > 0; node /= 2 {
		if other := &t.cursors[t.nodes[node].cursor]; !other.done && bytes.Compare(other.lastKey, key) <= 0 {
			return false
		}
	}
	return true
}

// rebase follows the winner's leap to a key that all the others follow. That key becomes the base of those that lost to it.
func (t *tournament) rebase() {
	base := t.winner().lastKey
	for node := (len(t.nodes) + t.nodes[0].cursor) / 2; node > 0; node /= 2 {
		if other := &t.cursors[t.nodes[node].cursor]; !other.done {
			t.nodes[node].code = codeOf(other.lastKey, prefix.Shared(other.lastKey, base))
		}
	}
}

// breakTie orders two players with equal codes by their keys, and gives the loser the winner as its base.
func (t *tournament) breakTie(a, b player) (winner, loser player) {
	if b.cursor < a.cursor {
		a, b = b, a
	}
	if a.code == sameAsBase || a.code == exhausted {
		return a, b
	}
	x, y, from := t.cursors[a.cursor].lastKey, t.cursors[b.cursor].lastKey, a.code.offset()
	at := from + prefix.Shared(x[from:], y[from:])
	switch order := compareAt(x, y, at); {
	case order == 0:
		return a, player{sameAsBase, b.cursor}
	case order < 0:
		return a, player{codeOf(y, at), b.cursor}
	}
	return b, player{codeOf(x, at), a.cursor}
}

// compareAt orders two keys whose shared prefix has the given length.
func compareAt(a, b []byte, shared int) int {
	if shared < len(a) && shared < len(b) {
		return int(a[shared]) - int(b[shared])
	}
	return len(a) - len(b)
}
