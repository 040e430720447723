//! Keeps a node's boot note.

use std::path::PathBuf;

use hopwire_directory::Landmark;
use hopwire_machine::NodeError;
use hopwire_machine::boot_note::BootNote;
use hopwire_machine::config::ClusterConfig;
use hopwire_model::NodeId;
use tracing::warn;

/// Where a node keeps its boot note.
#[derive(Clone, Debug)]
pub enum BootNotes {
    /// `/run/hopwire`, or else a folder in `/dev/shm`.
    Usual,
    In(PathBuf),
    /// The node takes every start for a restart of its process.
    Nowhere,
}

/// Keeps the boot note up to date, from when the node is proven.
pub struct BootNoteWriter {
    note: Option<BootNote>,
    landmark: Landmark,
    is_proven: bool,
    has_failed: bool,
}

impl BootNoteWriter {
    pub fn open(place: &BootNotes, config: &ClusterConfig, me: NodeId) -> Result<Self, NodeError> {
        let note = match place {
            BootNotes::Usual => Some(BootNote::open(None, config, me)?),
            BootNotes::In(folder) => Some(BootNote::open(Some(folder), config, me)?),
            BootNotes::Nowhere => None,
        };
        let noted = note.as_ref().map_or(Some(Landmark::default()), BootNote::read);
        let (landmark, is_proven) = (noted.unwrap_or_default(), noted.is_some());
        Ok(Self { note, landmark, is_proven, has_failed: false })
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven
    }

    pub fn landmark(&self) -> Landmark {
        self.landmark
    }

    pub fn note_landmark(&mut self, landmark: Landmark) {
        self.landmark = self.landmark.max(landmark);
        self.write();
    }

    pub fn note_proven(&mut self) {
        if !std::mem::replace(&mut self.is_proven, true) {
            self.write();
        }
    }

    fn write(&mut self) {
        let Some(note) = self.note.as_ref().filter(|_| self.is_proven) else { return };
        let written = note.write(self.landmark);
        if !std::mem::replace(&mut self.has_failed, written.is_err())
            && let Err(error) = written
        {
            warn!(%error, "cannot write this node's boot note, so a restart may be taken for a reboot; check the folder of --boot-notes");
        }
    }
}
