// Package merkle stores and updates trees with the shape of protocol.Tree.
//
// Nodes are kept in one paged array per level, which the garbage collector does not scan. A PagedTree keeps
// its lowest levels in pages of one subtree each instead, which can be absent from memory. All changed
// nodes of a level are independent, so each level is hashed by batch calls to package digest.
package merkle
