//! The manual's reference of Tidemark's own settings, from a running cluster.

use testkit::Cluster;
use testkit::manual::assert_section;

#[tokio::test]
async fn the_manual_has_every_setting_of_both_endpoints() {
    let cluster = Cluster::start().await;
    let rows = "SELECT format('| `%s` | %s |', name, short_desc) FROM pg_settings
        WHERE name LIKE 'tidemark.%' AND name <> 'tidemark.confined' ORDER BY name COLLATE \"C\"";
    let table = format!("| Setting | Meaning |\n|---|---|\n{}", cluster.psql(rows).await);
    assert_section("settings.md", "On the transaction endpoint", &table);
    let names =
        "SELECT string_agg(substr(name, 10), ' ' ORDER BY name COLLATE \"C\") FROM pg_settings
        WHERE name LIKE 'tidemark.%'";
    assert_eq!(cluster.psql(names).await, postmaster::settings::OWN.join(" "));

    let (page, all) =
        (include_str!("../../../../docs/settings.md"), cluster.olap("SHOW ALL").await);
    let own: Vec<_> = all.split(['\n', '|']).filter(|it| it.starts_with("tidemark.")).collect();
    assert!(own.contains(&"tidemark.read_at"), "{all}");
    for name in own {
        assert!(page.contains(&format!("`{name}`")), "docs/settings.md lacks {name}");
    }
}
