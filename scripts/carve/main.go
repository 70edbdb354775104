// Command carve moves one table's state from package catalog to package table, and what only reads to the packages under view.
// See README.md.
package main

import (
	"fmt"
	"log"
	"os"
	"strings"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: carve CHECKOUT")
	}
	r := load(os.Args[1])
	r.place()
	c := newCarver(r)
	c.name()
	c.rewrite()
	c.write()
	for _, u := range r.units {
		for _, s := range u.symbols {
			if u.home != catalog || u.isDetached() {
				fmt.Println(strings.TrimPrefix(u.home, "internal/core/"), s.key, s.name)
			}
		}
	}
	r.stopIfFailed()
}
