// Package devnet generates and supervises test networks of real processes.
//
// Every key of such a network derives from a seed, and is therefore public. Given the same Spec, any
// number of hosts derive the same genesis without communicating, and each writes only its own nodes.
package devnet
