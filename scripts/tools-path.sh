# Puts on the PATH the programs that scripts/install-test-tools installs only where the machine lacks them.
export PATH="$PWD/target/node/node_modules/.bin:$PATH:$PWD/target/cargo-nextest/bin"
