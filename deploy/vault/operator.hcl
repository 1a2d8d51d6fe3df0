# The policy for the `keyferry init` that adds a log. Revoke its token afterwards.
path "transit/keys/+" { capabilities = ["read", "update"], allowed_parameters = { "type" = [] } }
path "transit/sign/keyferry-*" { capabilities = ["update"] }
path "transit/encrypt/keyferry-*" { capabilities = ["update"] }
path "transit/decrypt/keyferry-*" { capabilities = ["update"] }
