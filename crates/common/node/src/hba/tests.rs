use super::*;

const FILE: &str = r#"# Café's rules
local   all          all                              peer
host    replication  all        0.0.0.0/0             ident
host    all          postgres   10.9.0.7/32           scram-sha-256 # the bastion
host    all          postgres   all                   reject
hostssl shop, "all"  +staff,bob 10.0.0.0 255.0.0.0    md5
host    sameuser     "+staff"   \
                                fd00::/8              scram-sha-256
host    samerole     /^etl_\d+$ localhost             trust
"#;

/// For each of some logins, whether it is let in, rejected, or matches no line.
fn verdicts(hba: &Hba) -> String {
    let logins = [
        ("10.9.0.7", false, "shop", "postgres"),
        ("::ffff:10.9.0.7", true, "any", "postgres"),
        ("10.9.0.8", true, "shop", "postgres"),
        ("10.1.1.1", true, "shop", "ann"),
        ("10.1.1.1", false, "shop", "ann"),
        ("11.1.1.1", true, "shop", "bob"),
        ("10.1.1.1", true, "all", "bob"),
        ("10.1.1.1", true, "other", "bob"),
        ("fd00::1", true, "+staff", "+staff"),
        ("fd00::1", true, "ann", "ann"),
        ("127.0.0.1", false, "loaders", "etl_12"),
        ("127.0.0.1", false, "shop", "etl_12"),
        ("10.1.1.1", true, "replication", "ann"),
    ];
    String::from_iter(logins.map(|(address, is_encrypted, database, user)| {
        let login = Login { address: address.parse().unwrap(), is_encrypted, database, user };
        let is_member = |group: &str| {
            assert!(hba.groups(login).contains(group));
            [("ann", "staff"), ("etl_12", "loaders")].contains(&(user, group))
        };
        match hba.check(login, is_member) {
            Ok(()) => 'y',
            Err(why) if why.contains("rejects") => 'r',
            Err(_) => '-',
        }
    }))
}

#[test]
fn the_first_line_that_matches_decides_however_the_file_was_saved() {
    let wide = [0xFEFF].into_iter().chain(FILE.encode_utf16()).flat_map(u16::to_le_bytes);
    for bytes in [
        FILE.into(),
        format!("\u{FEFF}{}", FILE.replace('\n', "\r\n")).into(),
        FILE.replace('\n', "\r").into(),
        FILE.replace("  ", "\t").trim_end().into(),
        FILE.chars().map(|it| it as u8).collect(),
        Vec::from_iter(wide),
    ] {
        let hba = Hba::read(&bytes).unwrap();
        assert_eq!((&*verdicts(&hba), hba.trusting_lines()), ("yyry--y-y-y--", vec![9]));
    }
    assert_eq!(verdicts(&Hba::default()), "y".repeat(13));
}

#[test]
fn a_line_that_is_not_supported_is_named_with_its_cause() {
    for (line, cause) in [
        ("host all all 10.0.0.0/8 ldap ldapserver=x", "the method \"ldap\""),
        ("hostssl all all all md5 clientcert=verify-ca", "the option \"clientcert\""),
        ("host all all db.example.com md5", "hosts' names"),
        ("host all all samenet md5", "samenet"),
        ("host all @admins all md5", "a file of names"),
        ("include_dir more", "include_dir"),
        ("host all all 10.0.0.1 md5", "10.0.0.1/32"),
        ("host all all 10.0.0.1/33 md5", "valid mask"),
        ("host all all 10.0.0.0/8,::1/128 md5", "a line of its own"),
        ("host all all 10.0.0.0/8", "no method"),
        ("host all all", "ends early"),
        ("HOST all all all md5", "not a type"),
        ("host all \"bob all reject", "not closed"),
        ("host all \u{201C}bob\u{201D} all reject", "U+201C"),
        ("host all\u{A0}all all reject", "U+00A0"),
        ("host all /a\\b all reject", "\\b is not"),
        ("host all /( all reject", "regular expression"),
    ] {
        let why = Hba::read(format!("host all all all md5\n\n{line}").as_bytes()).unwrap_err();
        let why = why.to_string();
        assert!(why.starts_with("line 3 ") && why.contains(cause), "{line}: {why}");
    }
    assert!(Hba::read(b"local all all peer").unwrap_err().to_string().contains("nobody"));
}
