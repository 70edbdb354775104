package sim

type tagID string

type promisedTag struct{}

func (s *store) checkTagsAreWhole(uint32) {}

func (s *store) checkNotTagged(string) {}
