# A census of rare keys
