// Package rules has the names, limits and packing that the catalog of levels 1 and 2 applied entries by.
package rules
