package main

import (
	"log"
	"path/filepath"
	"slices"
)

const (
	table = "internal/core/table"
	views = "internal/core/view/"
)

// A view may have these types' methods, as functions. Any other type keeps its methods with it.
var detachable = []string{"Image", "Update"}

// place gives each unit its home.
func (r *repo) place() {
	bound := r.boundToTheCatalog()
	r.placeViews(bound)
	var lower func(u *unit)
	lower = func(u *unit) {
		if u.home != catalog {
			return
		} else if bound[u] {
			log.Fatalf("package table would need %s, which needs the catalog", u.symbols[0].key)
		}
		u.home = table
		for _, used := range u.uses {
			lower(used)
		}
		for _, method := range u.users {
			if method.receiver != nil && method.receiver.unit == u && !bound[method] && !method.file.isTest {
				lower(method)
			}
		}
	}
	for _, row := range readTable("views.txt") {
		for _, key := range row[1:] {
			if row[0] == "table" {
				lower(r.byKey[key].unit)
			}
		}
	}
	for _, u := range r.units {
		if u.home != catalog && u.home != table {
			for _, used := range u.uses {
				lower(used)
			}
		}
	}
}

// boundToTheCatalog returns the units that need one of the catalog's own types.
func (r *repo) boundToTheCatalog() map[*unit]bool {
	bound := map[*unit]bool{}
	var bind func(u *unit)
	bind = func(u *unit) {
		if !bound[u] {
			bound[u] = true
			for _, user := range u.users {
				bind(user)
			}
		}
	}
	for _, name := range []string{"Catalog", "Table", "Job", "Merge"} {
		bind(r.byKey[name].unit)
	}
	return bound
}

// placeViews takes all that the files in views.txt have or use, and then gives back whatever anything else needs.
// So a function that the apply has come to use stays out of the views.
func (r *repo) placeViews(bound map[*unit]bool) {
	followsItsType := func(u *unit) bool { return u.receiver != nil && !slices.Contains(detachable, u.receiver.key) }
	var take func(u *unit, home string)
	take = func(u *unit, home string) {
		if u.home != catalog || bound[u] || u.file.isTest || len(u.symbols) == 0 || slices.Contains(detachable, u.symbols[0].key) {
			return
		}
		u.home = home
		for _, used := range u.uses {
			take(used, home)
		}
		for _, method := range u.users {
			if followsItsType(method) && method.receiver.unit == u {
				take(method, home)
			}
		}
	}
	var stays []string
	for _, row := range readTable("views.txt") {
		if row[0] == "table" {
			stays = append(stays, row[1:]...)
			continue
		}
		for _, u := range r.units {
			if slices.Contains(row[1:], filepath.Base(u.file.path)) || len(u.symbols) > 0 && slices.Contains(row[1:], u.symbols[0].key) {
				take(u, views+row[0])
			}
		}
	}
	for changed := true; changed; {
		changed = false
		for _, u := range r.units {
			if u.home == catalog {
				continue
			}
			isNeeded := slices.ContainsFunc(u.users, func(user *unit) bool { return user.home != u.home && !user.file.isTest })
			if isNeeded || followsItsType(u) && u.receiver.unit.home != u.home || slices.Contains(stays, u.symbols[0].key) {
				u.home, changed = catalog, true
			}
		}
	}
}

// isDetached reports whether a method ends in another package than its type, and so becomes a function.
func (u *unit) isDetached() bool { return u.receiver != nil && u.receiver.unit.home != u.home }
