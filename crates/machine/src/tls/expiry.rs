//! When the authorities behind a certificate end.
//!
//! rustls ignores the dates of a root, so nodes and commands go on working after that. OpenSSL, and so
//! curl, Python and Node.js, refuses a certificate once any on the way to its root has ended.

use std::time::Duration;

use hopwire_model::Time;
use rustls::pki_types::CertificateDer;
use x509_parser::prelude::{ASN1Time, X509Certificate};

use super::provider;
use crate::clock;

/// Every client must be given a new authority, which takes much longer than to renew a certificate.
const NOTICE: Duration = Duration::from_hours(30 * 24);

/// The first end among the issuers of `chain`'s first certificate, which are looked for in the rest of it
/// and in `authorities`. `None` if it has no issuer there.
pub fn authority_expires(chain: &[CertificateDer<'_>], authorities: &[Vec<u8>]) -> Option<Time> {
    let all = chain.iter().map(|der| &**der).chain(authorities.iter().map(|der| &**der));
    let all = all.flat_map(x509_parser::parse_x509_certificate).map(|(_, parsed)| parsed);
    let all = Vec::from_iter(all);
    let (first, others) = all.split_first()?;
    issuers_expire(first, &Vec::from_iter(others))
}

/// What to tell the operator, if an authority that `expires` then needs attention.
pub fn authority_warning(expires: Time) -> Option<String> {
    let (left, date) = (expires.since(clock::wall()), clock::as_date(expires));
    let (verb, effect) =
        if left.is_zero() { ("expired", "refuse") } else { ("expires", "will then refuse") };
    (left < NOTICE).then(|| {
        format!(
            "the authority of the nodes' certificates {verb} at {date}, and most clients {effect} them; \
renew or change it, and give the new ca.pem to every node and client"
        )
    })
}

/// An authority that was renewed may be there twice, and clients need only one way to a root.
fn issuers_expire(subject: &X509Certificate<'_>, known: &[&X509Certificate<'_>]) -> Option<Time> {
    let issuers = known.iter().filter(|issuer| has_signed(issuer, subject));
    let ends = issuers.map(|issuer| {
        let own = time(issuer.validity().not_after);
        // Leaving out its key ends the way at a root, and at authorities that have signed each other.
        let others = known.iter().copied().filter(|it| it.public_key() != issuer.public_key());
        issuers_expire(issuer, &Vec::from_iter(others)).map_or(own, |above| above.min(own))
    });
    ends.max()
}

fn has_signed(issuer: &X509Certificate<'_>, subject: &X509Certificate<'_>) -> bool {
    let key = &issuer.public_key().subject_public_key.data;
    let (signed, signature) = (subject.tbs_certificate.as_ref(), &subject.signature_value.data);
    issuer.subject().as_raw() == subject.issuer().as_raw()
        && (provider().signature_verification_algorithms.all.iter())
            .any(|it| it.verify_signature(key, signed, signature).is_ok())
}

pub(super) fn time(date: ASN1Time) -> Time {
    Time(0) + Duration::from_secs(date.timestamp().try_into().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, DnType, Issuer, KeyPair, date_time_ymd};

    use super::*;

    type Party = (&'static str, KeyPair);

    fn certify((name, key): &Party, (by, by_key): &Party, until: i32) -> Vec<u8> {
        let named = |name: &str| {
            let mut terms = CertificateParams::default();
            terms.distinguished_name.push(DnType::CommonName, name);
            terms.not_after = date_time_ymd(until, 1, 1);
            terms
        };
        named(name).signed_by(key, &Issuer::new(named(by), by_key)).unwrap().der().to_vec()
    }

    #[test]
    fn only_the_best_way_from_a_certificate_to_its_root_counts() {
        let [node, team, root, namesake] =
            ["node", "team", "root", "root"].map(|name| (name, KeyPair::generate().unwrap()));
        let year = |sent: &[Vec<u8>], authorities: &[Vec<u8>]| {
            let chain = [&[certify(&node, &team, 2020)], sent].concat();
            let chain = Vec::from_iter(chain.into_iter().map(CertificateDer::from));
            let date = clock::as_date(authority_expires(&chain, authorities)?).to_string();
            date[..4].parse::<i32>().ok()
        };
        let team_until = |year| certify(&team, &root, year);
        let root_until = |year| certify(&root, &root, year);
        let namesake_until = |year| certify(&namesake, &namesake, year);
        assert_eq!(year(&[], &[root_until(2050)]), None);
        assert_eq!(year(&[], &[team_until(2040)]), Some(2040));
        assert_eq!(year(&[team_until(2040)], &[root_until(2050)]), Some(2040));
        assert_eq!(year(&[], &[team_until(2040), root_until(2030)]), Some(2030));
        assert_eq!(year(&[team_until(2040)], &[root_until(2030), root_until(2035)]), Some(2035));
        for other in [2021, 2060] {
            let authorities = [namesake_until(other), root_until(2030)];
            assert_eq!(year(&[team_until(2040)], &authorities), Some(2030));
        }
        assert_eq!(year(&[team_until(2040)], &[certify(&root, &team, 2045)]), Some(2040));
    }
}
