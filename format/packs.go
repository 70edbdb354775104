package format

// ReadsPacks implements worker.PackReader, since the merger reads every input through its task.
func (*merger) ReadsPacks() {}
