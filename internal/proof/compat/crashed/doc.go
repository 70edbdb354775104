// Package crashed upgrades real clusters of the earlier releases, which record.py left as a crash does, with their stores.
package crashed
