# The policy for replicas and lookup servers, which decrypt the log's VRF key when they start.
# To hold a token to the log "new", write keyferry-new-* in the path.
path "transit/decrypt/keyferry-*" { capabilities = ["update"] }
