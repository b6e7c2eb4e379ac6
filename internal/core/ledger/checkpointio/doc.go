// Package checkpointio holds what all readers and writers of a checkpoint share: its Storage, record tags and errors.
package checkpointio
