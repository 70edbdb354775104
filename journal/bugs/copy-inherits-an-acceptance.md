# A copy inherits an unfinished acceptance

A model found it, in a test of real processes.

This is open. An acceptance waits until a series of stamps starts, and `judge` passes anything meanwhile. A copy of the folders starts that series, and deletes the original's live files. The log does not say whether the acceptance came before the copy's cold start, which a fix needs. None was tried.

The test is `TestACopyInheritsNoUnfinishedAcceptance`.
