//! How `hopwire dev add` reaches the `hopwire dev` that runs, which must own the new process.
//!
//! It writes a region's name to a socket in the cluster's folder, and reads the result as JSON.

use std::convert::Infallible;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use crate::{ClusterFolder, DevNode, LocalCluster, LocalError};

const SOCKET: &str = "dev.sock";
const CONNECT_TRIES: u32 = 20;
const CONNECT_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl LocalCluster {
    /// Adds the nodes that others ask for, and tells `on_added` of each.
    pub async fn serve_additions(
        &self,
        mut on_added: impl FnMut(&DevNode),
    ) -> Result<Infallible, LocalError> {
        let listen = || {
            let (_folder, path) = socket_path(self.folder())?;
            // This process holds the folder's lock, so one that is there is a dead one's.
            let _ = fs::remove_file(&path);
            let listener = UnixListener::bind(&path)?;
            fs::set_permissions(&path, Permissions::from_mode(0o600)).map(|()| listener)
        };
        let listener = listen().map_err(LocalError::file(&self.folder().path().join(SOCKET)))?;
        loop {
            let Ok((mut stream, _)) = listener.accept().await else { continue };
            let mut region = String::new();
            if stream.read_to_string(&mut region).await.is_ok() {
                let added = self.add_node(&region).await.inspect(&mut on_added);
                let reply = serde_json::to_vec(&added.map_err(|error| error.to_string()));
                // The node stays, even if whoever asked for it has gone.
                let _ = stream.write_all(&reply.expect("it is plain data")).await;
            }
        }
    }
}

impl ClusterFolder {
    /// Has the `hopwire dev` that runs here add a node. Returns once that is ready.
    pub async fn ask_for_node(&self, region: &str) -> Result<DevNode, LocalError> {
        let ask = async {
            let (_folder, path) = socket_path(self)?;
            let (mut stream, mut reply) = (connect(&path).await?, Vec::new());
            stream.write_all(region.as_bytes()).await?;
            stream.shutdown().await?;
            stream.read_to_end(&mut reply).await?;
            io::Result::Ok(serde_json::from_slice::<Result<DevNode, String>>(&reply)?)
        };
        let reply = ask.await.map_err(|_| LocalError::NotRunning(self.path().into()))?;
        reply.map_err(LocalError::NotAdded)
    }
}

/// `dev.json` appears a moment before the socket does.
async fn connect(path: &str) -> io::Result<UnixStream> {
    for _ in 0..CONNECT_TRIES {
        if let Ok(stream) = UnixStream::connect(path).await {
            return Ok(stream);
        }
        tokio::time::sleep(CONNECT_AGAIN_AFTER).await;
    }
    UnixStream::connect(path).await
}

/// A socket's path may be only about 100 bytes long, so it goes by way of the open folder.
fn socket_path(folder: &ClusterFolder) -> io::Result<(File, String)> {
    let folder = File::open(folder.path())?;
    let path = format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd());
    Ok((folder, path))
}
