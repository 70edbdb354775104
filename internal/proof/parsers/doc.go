// Package parsers fuzzes the parsers of users' text for the memory that they take. Each package's own fuzz tests check what they return.
package parsers
