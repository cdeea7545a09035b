//! What is wrong with the certificates that the nodes show, and the rules and settings that they go by.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use node::ClusterConfig;
use node::access::Access;

use crate::diagnosis::warning;
use crate::{Problem, Severity, Sighting};

/// As `deploy/alerts.yml` has it.
const NOTICE: Duration = Duration::from_secs(14 * 24 * 3600);
const RUNBOOK: &str = "A certificate or rule is out of date";

pub fn problems(cluster: &ClusterConfig, nodes: &[Sighting]) -> Vec<Problem> {
    let (wanted, now) = (Access::of(cluster), SystemTime::now());
    let how = match cluster.is_deployed() {
        true => "\"tidemark deploy prepare\", and each machine's \"install\"",
        false => "\"tidemark up --detach\"",
    };
    let mut findings = BTreeMap::<(Severity, String, String), Vec<&str>>::new();
    for node in nodes {
        let Some(access) = &node.status.access else { continue };
        let mut note = |severity, what: String, remedy: String| {
            findings.entry((severity, what, remedy)).or_default().push(&node.name)
        };
        if node.status.stream_settings.as_ref().is_some_and(|it| *it != cluster.stream_settings()) {
            let what = "Other settings of the change stream than this configuration's are in use";
            let restart =
                if cluster.is_deployed() { ", and then \"tidemark deploy restart\"" } else { "" };
            note(Severity::Warning, what.to_owned(), format!("Run {how}{restart}."));
        }
        if let Some(end) = access.certificate_expires.filter(|end| *end < now + NOTICE) {
            let (severity, verb) = match end < now {
                true => (Severity::Outage, "expired"),
                false => (Severity::Warning, "expires"),
            };
            let what =
                format!("The certificate {verb} at {}", humantime::format_rfc3339_seconds(end));
            note(severity, what, format!("Give a new --tls-certificate and --tls-key to {how}."));
        }
        if let Some(why) = &access.refusal {
            let what = format!(
                "The last certificate and rules stay in use, since the configuration is refused ({why})"
            );
            note(
                Severity::Warning,
                what,
                format!("Mend the node's file, or write it anew with {how}."),
            );
            continue;
        }
        for (thing, differs) in [
            ("certificate", access.certificate_digest != wanted.certificate_digest),
            ("pg_hba.conf", access.rules_digest != wanted.rules_digest),
        ] {
            if differs {
                let what = format!("Another {thing} than this configuration's is in use");
                note(Severity::Warning, what, format!("Run {how}."));
            }
        }
    }
    let problem = |((severity, what, remedy), names): ((_, _, String), Vec<&str>)| Problem {
        severity,
        ..warning(format!("{what} on {}.", names.join(", ")), &remedy, RUNBOOK)
    };
    findings.into_iter().map(problem).collect()
}
