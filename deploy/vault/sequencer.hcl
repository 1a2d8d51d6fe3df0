# The policy for sequencers. Only those of a log with the hybrid suite decrypt.
# To hold a token to the log "new", write keyferry-new-* in each path.
path "transit/sign/keyferry-*" { capabilities = ["update"] }
path "transit/decrypt/keyferry-*" { capabilities = ["update"] }
