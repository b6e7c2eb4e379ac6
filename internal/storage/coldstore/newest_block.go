package coldstore

// HasBlockAbove implements chain.Archive. It uses a catalog of its own, since that of the archive keeps the names of deleted objects.
func (a *Archive) HasBlockAbove(height uint64) (bool, error) {
	listed := newCatalog(a.blocks.prefix)
	err := a.refreshCatalog(listed, height+1)
	return listed.getListedEnd() > height+1, err
}
