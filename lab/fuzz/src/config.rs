//! The cluster's configuration file.

use std::fs;

use hopwire_machine::config::ClusterConfig;
use tempfile::TempDir;

use crate::{Target, cluster};

pub struct Config(TempDir);

impl Config {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }
}

impl Target for Config {
    fn seeds(&mut self) -> Vec<Vec<u8>> {
        let path = self.0.path().join("seed.toml");
        cluster::configuration("127.0.0.1").0.save(&path).unwrap();
        vec![fs::read(path).unwrap()]
    }

    /// What loads can be saved, and then means the same.
    fn feed(&mut self, input: &[u8]) {
        let path = self.0.path().join("cluster.toml");
        fs::write(&path, input).unwrap();
        match ClusterConfig::load(&path) {
            Ok(config) => {
                config.save(&path).unwrap();
                assert_eq!(ClusterConfig::load(&path).unwrap(), config);
            }
            Err(error) => assert!(!error.to_string().is_empty()),
        }
    }
}
