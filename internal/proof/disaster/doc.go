// Package disaster has the tests of docs/recovery.md. Each does to real processes and a real store what an accident
// would, and then what the page tells an operator to do.
package disaster
