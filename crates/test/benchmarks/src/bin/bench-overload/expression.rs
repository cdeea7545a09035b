//! As much of pgbench's expressions as the scripts use. Unlike pgbench's, `/` never truncates.

use std::iter::Peekable;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::rngs::SmallRng;

pub enum Expression {
    Number(f64),
    Variable(&'static str),
    /// An operator, a function, or `case`.
    Call(&'static str, Vec<Expression>),
}

/// From the loosest to the tightest.
const OPERATORS: [&[&str]; 4] =
    [&["=", "<", "<=", ">", ">="], &["|"], &["+", "-"], &["*", "/", "%"]];

type Tokens = Peekable<std::vec::IntoIter<&'static str>>;

impl Expression {
    /// Operators have spaces around them.
    pub fn parse(text: &'static str) -> Result<Expression> {
        const MARKS: [char; 3] = ['(', ')', ','];
        let pieces = text.split_whitespace().flat_map(|word| word.split_inclusive(MARKS));
        let tokens =
            pieces.flat_map(|piece| <[_; 2]>::from(piece.split_at(piece.find(MARKS).unwrap_or(0))));
        let mut tokens =
            Vec::from_iter(tokens.filter(|token| !token.is_empty())).into_iter().peekable();
        let expression = operation(&mut tokens, 0)?;
        ensure!(tokens.next().is_none(), "there is more after the expression");
        Ok(expression)
    }

    pub fn value(
        &self,
        variables: &impl Fn(&str) -> Option<f64>,
        rng: &mut SmallRng,
    ) -> Result<f64> {
        let (name, arguments) = match self {
            Expression::Number(number) => return Ok(*number),
            Expression::Variable(name) => {
                return variables(name).with_context(|| format!(":{name} is not a number"));
            }
            Expression::Call(name, arguments) => (*name, arguments),
        };
        let arguments = arguments.iter().map(|argument| argument.value(variables, rng));
        Ok(match (name, &arguments.collect::<Result<Vec<_>>>()?[..]) {
            ("=", &[a, b]) => f64::from(a == b),
            ("<", &[a, b]) => f64::from(a < b),
            ("<=", &[a, b]) => f64::from(a <= b),
            (">", &[a, b]) => f64::from(a > b),
            (">=", &[a, b]) => f64::from(a >= b),
            ("|", &[a, b]) => (a as i64 | b as i64) as f64,
            ("+", &[a, b]) => a + b,
            ("-", &[a, b]) => a - b,
            ("*", &[a, b]) => a * b,
            ("/", &[a, b]) => a / b,
            ("%", &[a, b]) => a % b,
            ("int", &[a]) => a.round_ties_even(),
            ("pow", &[a, b]) => a.powf(b),
            ("random", &[least, most]) => rng.random_range(least as i64..=most as i64) as f64,
            ("case", &[when, then, _]) if when != 0.0 => then,
            ("case", &[_, _, otherwise]) => otherwise,
            _ => bail!("there is no {name} with these arguments"),
        })
    }
}

fn operation(tokens: &mut Tokens, level: usize) -> Result<Expression> {
    let Some(operators) = OPERATORS.get(level) else { return operand(tokens) };
    let mut left = operation(tokens, level + 1)?;
    while let Some(operator) = tokens.next_if(|token| operators.contains(token)) {
        left = Expression::Call(operator, vec![left, operation(tokens, level + 1)?]);
    }
    Ok(left)
}

fn operand(tokens: &mut Tokens) -> Result<Expression> {
    let token = tokens.next().context("the expression ends too soon")?;
    Ok(if let Some(name) = token.strip_prefix(':') {
        Expression::Variable(name)
    } else if let Ok(number) = token.parse() {
        Expression::Number(number)
    } else if token == "(" {
        let inner = operation(tokens, 0)?;
        expect(tokens, ")")?;
        inner
    } else if token == "case" {
        let parts = vec![after(tokens, "when")?, after(tokens, "then")?, after(tokens, "else")?];
        expect(tokens, "end")?;
        Expression::Call(token, parts)
    } else {
        let mut arguments = vec![after(tokens, "(")?];
        while tokens.next_if_eq(&")").is_none() {
            arguments.push(after(tokens, ",")?);
        }
        Expression::Call(token, arguments)
    })
}

fn after(tokens: &mut Tokens, wanted: &str) -> Result<Expression> {
    expect(tokens, wanted)?;
    operation(tokens, 0)
}

fn expect(tokens: &mut Tokens, wanted: &str) -> Result<()> {
    ensure!(tokens.next() == Some(wanted), "\"{wanted}\" is missing");
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn values_are_those_of_pgbench() {
        for (text, expected) in [
            ("int(20 * pow(2501, random(0, 0) / 1000000.0) - 19.499999)", 1.0),
            (":n * 10 + (1 | 4) % 3 - 1 - 1", 70.0),
            (
                "case when :n - 2 = 5 then 1 else 2 end + case when :n <= 6 then 10 else 20 end",
                21.0,
            ),
        ] {
            let value = Expression::parse(text)
                .unwrap()
                .value(&|_| Some(7.0), &mut SmallRng::seed_from_u64(1));
            assert_eq!(value.unwrap(), expected, "{text}");
        }
        assert!(
            ["1 +", "(1", "1 2", "random(1 2)"].iter().all(|text| Expression::parse(text).is_err())
        );
    }
}
