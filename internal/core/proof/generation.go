package proof

// GenerationBits holds any generation of a branch's mark, which stays below the Unix time in milliseconds.
// The higher bits of a Source's Generation count how often one coordinator has found that mark rolled back.
// They mean nothing to another coordinator.
const GenerationBits = 44
