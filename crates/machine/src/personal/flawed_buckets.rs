//! The store, through the real S3 client, on servers that each have one flaw.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hopwire_model::personal::Person;
use object_store::aws::AmazonS3Builder;
use percent_encoding::percent_decode_str;

use super::PersonalStore;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    IgnoresConditions,
    IgnoresCase,
    KeepsVersions,
    /// This is no flaw, but it looks like the one above until an earlier version is asked for.
    OnlyNamesVersions,
    ListsAWebPage,
    ListsNothing,
    DeletesNothing,
    /// As a sweep may, it deletes a person's values the moment that the marker is there.
    IsSweptAtOnce,
}

type Objects = BTreeMap<String, String>;

/// Returns the status and the body.
fn answer(objects: &mut Objects, flaw: Flaw, head: &str, body: String) -> (u16, String) {
    let words = Vec::from_iter(head.split(' '));
    let target = percent_decode_str(words[1]).decode_utf8_lossy().replace("/bucket/", "");
    let target = if flaw == Flaw::IgnoresCase { target.to_lowercase() } else { target };
    let (key, query) = target.split_once('?').unwrap_or((&target, ""));
    let prefix = query.split('&').find_map(|pair| pair.strip_prefix("prefix="));
    match (words[0], prefix) {
        (_, Some(_)) if flaw == Flaw::ListsAWebPage => {
            (200, "<html><p>Back soon</p></html>".into())
        }
        (_, Some(prefix)) => {
            let keys =
                objects.keys().filter(|it| it.starts_with(prefix) && flaw != Flaw::ListsNothing);
            let rest = "<Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>";
            let rows = keys.map(|key| format!("<Contents><Key>{key}</Key>{rest}</Contents>"));
            (200, format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(rows)))
        }
        ("PUT", _) => {
            let is_taken = head.contains("if-none-match") && objects.contains_key(key);
            if is_taken && flaw != Flaw::IgnoresConditions {
                return (412, String::new());
            }
            objects.retain(|it, _| {
                !(flaw == Flaw::IsSweptAtOnce
                    && key.ends_with("/erased")
                    && it.contains("/values/"))
            });
            objects.insert(key.into(), body);
            (200, String::new())
        }
        ("POST", _) => {
            objects.retain(|key, _| flaw == Flaw::DeletesNothing || !body.contains(key));
            let rows = body.replace("Object>", "Deleted>");
            (
                200,
                rows.replace("<Delete ", "<DeleteResult ").replace("</Delete>", "</DeleteResult>"),
            )
        }
        _ if query.contains("versionId") && flaw != Flaw::KeepsVersions => (404, String::new()),
        _ => objects.get(key).map_or((404, String::new()), |it| (200, it.clone())),
    }
}

fn serve(connection: TcpStream, objects: &Mutex<Objects>, flaw: Flaw) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(&connection), String::new());
    while reader.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let body = io::read_to_string(reader.take(length.unwrap_or(0)))?;
    let (status, body) = answer(&mut objects.lock().unwrap(), flaw, &head, body);
    let has_versions = matches!(flaw, Flaw::KeepsVersions | Flaw::OnlyNamesVersions);
    let version = if has_versions { "x-amz-version-id: v1\r\n" } else { "" };
    let length = body.len();
    let headers =
        format!("etag: \"x\"\r\nconnection: close\r\ncontent-length: {length}\r\n{version}");
    (&connection).write_all(format!("HTTP/1.1 {status} Answer\r\n{headers}\r\n{body}").as_bytes())
}

fn store_with(flaw: Flaw) -> (PersonalStore, Arc<Mutex<Objects>>) {
    let (server, objects) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<Mutex<_>>::default());
    let settings = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", server.local_addr().unwrap()))
        .with_allow_http(true)
        .with_access_key_id("dummy")
        .with_secret_access_key("dummy");
    let served = objects.clone();
    std::thread::spawn(move || {
        server.incoming().flatten().for_each(|connection| drop(serve(connection, &served, flaw)))
    });
    let client = crate::s3::configure(settings, "bucket").build().unwrap();
    (PersonalStore::new(Box::new(client), "people".into(), None), objects)
}

fn person() -> Person {
    "k1@acme".parse().unwrap()
}

async fn put(store: &PersonalStore) -> io::Result<Option<Bytes>> {
    store.put(&person(), &"details".parse().unwrap(), "Jo".into()).await
}

#[tokio::test]
async fn a_bucket_that_could_lose_a_value_or_keep_an_erased_one_is_refused_before_any_change() {
    for (flaw, cause) in [
        (Flaw::IgnoresConditions, "ignores If-None-Match"),
        (Flaw::IgnoresCase, "ignores the case"),
        (Flaw::KeepsVersions, "keeps versions"),
    ] {
        let (store, objects) = store_with(flaw);
        for refusal in [put(&store).await.err(), store.erase(&person(), Bytes::new()).await.err()] {
            assert!(refusal.is_some_and(|it| it.to_string().contains(cause)), "{flaw:?}");
        }
        assert!(objects.lock().unwrap().keys().all(|key| !key.contains('@')), "{flaw:?}");
    }
}

#[tokio::test]
async fn an_erasure_succeeds_only_if_the_value_is_gone_and_counts_it_whoever_deleted_it() {
    use Flaw::{DeletesNothing, IsSweptAtOnce, ListsAWebPage, ListsNothing, OnlyNamesVersions};
    for flaw in
        [Flaw::None, OnlyNamesVersions, IsSweptAtOnce, ListsAWebPage, ListsNothing, DeletesNothing]
    {
        let (store, objects) = store_with(flaw);
        put(&store).await.unwrap();
        let deleted = store.erase(&person(), Bytes::new()).await.ok().map(|it| it.deleted);
        let is_gone = objects.lock().unwrap().values().all(|it| it != "Jo");
        assert_eq!(is_gone, !matches!(flaw, ListsAWebPage | ListsNothing | DeletesNothing));
        assert_eq!(deleted, is_gone.then_some(1), "{flaw:?}");
    }
}

#[tokio::test]
async fn a_web_page_is_not_taken_for_the_listing_of_an_empty_store() {
    let refusal = store_with(Flaw::ListsAWebPage).0.sweep().await.unwrap_err();
    assert!(refusal.to_string().contains("no listing"), "{refusal}");
}
