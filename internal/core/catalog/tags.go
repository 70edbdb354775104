package catalog

func (c *Catalog) tagsAtCut(_, _, _ string) {}

func (c *Catalog) tagsAtSettle(string, uint64) {}

func (c *Catalog) tagsAtEpoch() {}
