//! `hopwire explain`: what an error code means. The text is `docs/errors.md` itself.

use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::output::Table;

const ERRORS: &str = include_str!("../../../docs/errors.md");

#[derive(clap::Args)]
pub struct Args {
    /// Such as `contended`. Without one, all are listed
    code: Option<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Some(code) = args.code else {
        let summary = |text: &str| text.lines().next().unwrap_or_default().to_owned();
        let rows = entries().map(|(code, text)| [code.into(), summary(text)]);
        say!("{}", Table::new(["CODE", "MEANING"], rows));
        return Ok(ExitCode::SUCCESS);
    };
    let (_, text) = entries().find(|(known, _)| *known == code).with_context(|| {
        format!("{code:?} is not one of Hopwire's codes, which `hopwire explain` lists; it may be a program's own")
    })?;
    say!("{code}\n\n{text}");
    Ok(ExitCode::SUCCESS)
}

/// Each code with its text, which runs to the next heading.
fn entries() -> impl Iterator<Item = (&'static str, &'static str)> {
    ERRORS.split("\n#").filter_map(|section| {
        let (code, text) = section.strip_prefix("## ")?.split_once('\n')?;
        Some((code, text.trim()))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The words in quotes that follow `opening`, up to the first `closing`.
    fn quoted<'a>(source: &'a str, opening: &str, closing: &str) -> Vec<&'a str> {
        let parts = source.split(opening).skip(1).filter_map(|rest| rest.split(closing).next());
        parts.flat_map(|part| part.split('"').skip(1).step_by(2)).collect()
    }

    #[test]
    fn every_code_has_one_entry_and_every_entry_a_code() {
        let of_api = hopwire_server::error_codes();
        let of_vm = quoted(include_str!("../../vm/src/refusal.rs"), "fn code(&self)", "\n    }");
        let of_client = quoted(include_str!("../../client/src/outcome.rs"), "(problem(", ")");
        let codes = of_api.iter().map(String::as_str).chain(of_vm).chain(of_client);
        let codes: Vec<&str> = codes.collect::<BTreeSet<_>>().into_iter().collect();
        let mut explained: Vec<&str> = entries().map(|(code, _)| code).collect();
        explained.sort_unstable();
        assert_eq!(explained, codes, "docs/errors.md is out of step with the code");
        assert!(entries().all(|(_, text)| text.lines().count() >= 2), "say what to do, too");
    }
}
